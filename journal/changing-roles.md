# Changing a site's role

**Problem.** Every site votes by default, so a fleet comes to followers by demoting most of its voters, and later promotes some of those. Each must keep its slot and its claims, while the fleet serves. Before, a demoted voter waited to be restarted by hand, and the way back was a new slot with a new key.

| Question | Chosen | Rejected |
|---|---|---|
| Does a promotion change the key? | No. The signing key stays, so no pool is in doubt. The roster then keeps several runs of rosters for a key, where it had one | A new key: simple, but it blocks the site's rating in every pool until an operator settles it |
| Which log does it start on? | An earlier voter's, as after any absence, or none | The unused log from `join`. It says that the key has signed nothing, which is false, and no note of its use exists to expose a copy |
| When does the role change at a site? | A voter's once its demotion has been submitted. A guest's once its file proves the promotion | A guest's on submission: a withdrawn change would leave it waiting as a voter, and not serving |
| Who restarts 479 demoted sites? | Each replaces its own program once the new roster has a certificate, under the same process id | By hand. Exiting for the supervisor, which `up` and a shell do not restart. Changing over inside the process, whose threads hold ports and were never made to end |
| How many edits? | Two. One makes any owner a follower at a place, which also moves a follower. The other promotes | One for each pair of roles |

**Cost.** A site's open calls end when it changes over. In one run on a loaded machine, it served no call for about 1.2 s after a demotion and 7 s after a promotion, most of which is any voter's start.
A demoted voter no longer shows its guests the next roster once it has changed over. They know a quorum of its voters anyway (H4).

**A wrong guess.** A new program keeps the priority of the thread that begins it, and a node's first thread lowers its own. So a sleeping thread from before that begins it.
A roster could also go back to wire version 8 once its followers were retired, though 0.4.1 cannot read such a history. That is now refused.
