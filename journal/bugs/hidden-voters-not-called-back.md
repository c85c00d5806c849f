# Hidden voters that were away were not called back

**Found by** a model tester.

**How it showed.** Four of 16 voters were behind NAT and away, and five of the six public sites died. Every call in the fleet failed for 15 to 56 s.

**Cause.** The router dropped every probe to or from a voter that is away, but went on waiting for the echoes. So those ways were lost and never mended, and the calls went to dead relays. The voter's last way out, three errands with no answer, was put off to twelve by any stale message. The simulator's model of NAT never told the router who is away.

**What failed.** A hidden voter with a hidden sponsor sends a probe or two a second on its thin link. Public sites sponsor more.

**Fix.** Probing only the relayed ways cured the simulator, but real processes still stalled for 12 to 14 s. A search for bulk waited for a search of small messages that nobody was making. And a voter that had been called dropped the answer of its one sponsor in reach, and asked hidden callers through dead relays.

**Test.** No probe is dropped. Ways to a voter that is away count as used if they carry a lifeline through a relay, or lead to a relay or a far hidden site. Bulk waits only for a search that is under way. Public sponsors come first, and an errand that a caller has answered is kept. Stale messages excuse silence only before the first view.

**Cost.** `hidden_voters_that_are_away_are_called_back_once_their_relays_have_died`. Its seeds took 6, 2, 55 and 11 s before.
