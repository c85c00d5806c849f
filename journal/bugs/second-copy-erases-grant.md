# A light site's old copy erased its spare's grant

**Found by** a model tester. A spare copy was granted 600 of 1,000. The old copy's next update erased the claim, and a rival was granted 600. Two copies that only updated could also both go on for ever.

**Cause.** A light site signs after the last view that it has seen, with that view's claims. The seq can be above that of an entry which was certified later, and then hides it.

**Fix.** A process takes its slot over with two entries, and polls before each (G7). The second lies above all that another copy can sign without seeing the first. No claim is acknowledged before it.
An owner also looks for another's entry in both its slot and its annex.

**Tried first.** A poll before every entry. It costs every update a poll, failed the simulator's test of shared packets, and let an entry that was already on its way erase the grant.

**Cost.** Two polls, and one more entry if the first call is a reservation, after each start and each change of the roster.

**Tests.** `two_processes_that_run_in_turn_undo_nothing_of_each_others`, `each_entry_of_a_takeover_needs_a_poll_that_began_after_an_update_that_waits`.

**Left.** By reading, a new copy's first entry can erase a claim of the old copy that is on its way at the same moment. To close that, every claim would have to be saved twice.
