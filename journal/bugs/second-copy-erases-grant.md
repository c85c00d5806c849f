# A light site's old copy erased its spare's grant

**Found by** a model tester. A spare copy was granted 600 of 1,000. The old copy's next update erased the claim, and a rival was granted 600. Two copies that only updated could also both go on for ever.

**Cause.** A light site signs after the last view that it has seen, with that view's claims. The seq can be above that of an entry which was certified later, and then hides it.

**Fix.** A process takes its slot over with two entries, and polls before each (G7). The second lies above all that another copy can sign without seeing the first. No claim is acknowledged before it.
An owner also looks for another's entry in both its slot and its annex.

**Tried first.** A poll before every entry. It costs every update a poll, failed the simulator's test of shared packets, and let an entry that was already on its way erase the grant.

**Cost.** Two polls, and one more entry if the first call is a reservation, after each start and each change of the roster.

**Tests.** `two_processes_that_run_in_turn_undo_nothing_of_each_others`, `each_entry_of_a_takeover_needs_a_poll_that_began_after_an_update_that_waits`.

## The new copy's first entry erased the old copy's grant

**Found by** reading, and then shown on real processes. Both copies were 600 ms from the voters. The old one was granted 600 of 1,000 while the new one's first value was on its way. That landed without the claim, and a voter was granted 600 too.

**Cause.** The new copy's poll came before the claim had landed, and its entry had the higher seq.

**Fix (C8).** A light site tells of a grant only once a second entry has been acknowledged. That is the one which marks the claim as granted, so the site writes no more than before. It lies above the new copy's first entry, so one of the two sees the other and stops.
A light site that sees another's late entry also drops the claims that it had made before, and its desk begins again from the slot's.

**Cost.** A grant at a light site takes one more acknowledgment. The mark no longer shares an entry with the next call, so a site that calls in turn gets one grant in two gaps, where it got one in each.
A call that times out between the two has been granted, as its repeat says.

**Wrong at first.** That repeat had no receipt if the pool was full by then. The node now keeps the last few such views.

**Not built.** A new process could sign a few rounds behind, so that a claim which lands within those rounds needs no second entry. A site's first call would take about seven more rounds, and slow sites would still need the second entry.

**Tests.** `new_copy_erases_a_grant`, `claims_that_were_made_before_anothers_late_entry_do_not_replace_it`.

## Two copies in step

**Found by** the model check, and then shown on real processes. Two copies reserved, and a firewall let their entries through in turn. 1,200 of 1,000 were granted in three runs of three.

**Cause.** Each entry was signed while the other copy's was on its way, twice running. A cell keeps only its highest seq, so each copy saw just what it would see alone on a slow line.

**Fix (C8).** The gateway has the view between the two entries. It now sends that before the acknowledgment, so the site stops by R2. No message changes. The same three runs granted nothing.

**Test.** `a_light_site_is_shown_another_copys_entry_before_its_own_hides_that`. The run on real processes picks packets by their exact size, so it is not in CI.

**Cost.** Both copies stop if their entries cross, where one used to go on. A site whose own earlier entry lands late gets one more view. One of 0.4.0 hangs up at that view and asks again, which is why the gateway still passes the entry on.
On a line of 30 ms, its slowest update after two abandoned ones took 0.3 s in place of 0.2. In one run of seven, on a crowded machine, one timed out and a new site's took 3.7 s. The cause of that was not found.

**Left.** A gateway that lies, or that never holds the view in between, shows nothing. [Takes](../wire-9.md) have since ended that under wire version 9.

| Attempt | Result |
|---|---|
| The commit "Try marking a light site's takeover in the cell that has no claims on their way" sent the first entry to the slot | Failed. An entry there must repeat the value. In `cargo test -p stillframe-kernel --test model a_mark_undoes`, that undid an acknowledged update after one crossing |
| The commit "Try marking a light site's takeover in a third cell, in an abstract model" | It holds there, with no help from gateways: no grant is erased in 34 million states, while today's rule erases one. **Not built in the product.** It changes the hash of any view with a mark, which released guests and `verify` could not check, so it needs new versions of the wire, the guests' link and the disk |

## No new grant at a light site under wire version 8

A site that only claims can write only its annex, as the first attempt showed. In one cell that keeps its highest seq, each of two copies can have an entry on its way that hides the other's last. Whichever finishes first grants, and the other's entry then erases that.
So no number of entries is enough, and version 8 has no safe grant for a site that sees only the views that a gateway shows it.

**Fix (C8).** A light site refuses a new reservation there with 409 `old_wire_version`. Its earlier grants stand, and can be repeated and given back. The second entry is now [every site's mark](../marking-first.md).

**Test.** `a_light_site_grants_nothing_new_under_wire_version_8`. The kernel's own test still shows the entries that hide each other.

**Cost.** In a fleet that is still at version 8, a light site cannot sell from its upgrade until the switch.

**A wrong belief.** We had said that a cluster with no operator's key can sell power twice for good. It has no pools, since only that key makes one, and no light sites. A way to version 9 for it would be a second kind of change with no signature, and was not built.

**Left.** Two copies of a voter could do the same, by reading. They must both skip the views in between, twice running, while no peer tells them of each other. Refusing voters too would stop all selling in a roll from 0.4.1.
