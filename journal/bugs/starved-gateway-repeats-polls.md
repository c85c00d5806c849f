# A starved gateway repeated its guests' polls, and served none of its own calls

**Found by** the simulator's test `starved_machines_serve_most_of_their_updates_as_a_load_begins`. No release had it.

**How it showed.** Among 120 voters and 1,880 light sites, the median update at voters on two starved machines went from 3.5 s to a timeout.

**Cause.** Since f99ffa27 a gateway's read path repeats its guests' late polls, and at last asks every voter itself. On a full processor every poll looks late.
The read path goes before the rest of the node, so the repeats took the time that its rounds needed. The scanner already held back its own polls there, but the proxy did not.

**Fix.** While the rest of its node is overdue, a gateway neither repeats a guest's poll nor asks the voters itself (`read/proxy.rs`). It still sends each poll once, and the guest tries another gateway.

These are single runs with the test's flags.

| Change | The starved voters' median update |
|---|---|
| Before the regression, at 331056c6 | 3.5 s |
| None | Timed out |
| No packet trains, fewer samples checked, no wait for room at hubs, or one first hub, each alone | Timed out |
| A voter leaves the rounds after one long look that was no pause | Timed out |
| No gateway repeats any poll | 2.6 s |
| The fix | 3.9 s |
| The fix, and leaving after one long look | 2.6 s |

**Failed attempts.** Leaving sooner did not help alone. It does beside the fix, but was left out since few other tests had been run with it. Dropping all repeats is no cure, since guests now leave a lost poll to their gateway.

**Cost.** A poll that a starved gateway loses waits for the guest's next gateway, or for the strain to pass. Over a tenth of the starved voters' calls still time out, as before.

**Test.** The one above, which fails without the fix.
