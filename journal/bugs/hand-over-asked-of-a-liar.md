# A late node asked only a liar for the hand-over, and the fleet stayed down

A model tester found it with the lie `tout`.

**How it showed.** Of four members, two were hidden. A public one missed a change of the roster, and the liar offered it the hand-over. With the liar dead and all links healed, it stayed under the old roster, and the new one had no quorum.

**Cause.** Each chunk was asked of the peer with the fewest demerits. Being hidden counts for more than any number of strikes, so the hidden holders were never asked.

**Fix.** The fetch counts each peer's failures, and asks one of those with the fewest. Demerits count only until the first timeout. A request is given up when a peer with fewer offers, since its wait may have grown to a minute.
The other picks by demerits were read: the fetcher already goes through all peers, and a bid that one row misses is sent to every voter on the next ask.

**Test.** `a_hand_over_is_asked_of_hidden_members_once_a_public_one_has_failed`, in `crates/sim/tests/nat/main.rs`. **Cost.** None.

That fix [had a bug of its own](hand-over-waits-outlast-an-outage.md), and was replaced.
