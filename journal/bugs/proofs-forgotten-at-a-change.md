# A proven liar wrote again after each change of roster

A model tester found it with the lie `launder`, while trying to break [the fix that shuts such a key out](proven-liar-keeps-writing.md).

**How it showed.** Every correct node marked the slot `equivocated`, yet scans showed a new value there after 12 of 12 changes.

**Cause.** Each roster, and each start, has a new core that held no proof. The driver gave it the stored ones only with a status report, up to a second later, and they then waited their turn with the peers' proofs.

**Fix.** `Node::succeed` carries over the proofs that hold under the new roster. The driver gives the stored ones before any peer is met, and the core checks its own site's proofs at once.

**Test.** `a_node_enters_a_roster_with_the_proofs_that_hold_under_it`, in `crates/sim/tests/traces/proofs.rs`. The gap at a start was found by reading, and has no test of its own.

**Cost.** Two signature checks for each proof at a change or a start. For a key that the change replaces, one for each roster so far.
