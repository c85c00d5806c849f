# Going back to 0.4.1 freed a retired site's sale, and erased a light site's grants

**Found by** a model tester, in two ways. A site sold a far period under wire version 9 and was retired. After `roster version 8`, release 0.4.1 counted nothing for it, and 1,600 of 1,000 were granted.
And a light site was off for the way back. On 0.4.1 it saved its value's pointer over the list in its annex.

**Cause.** The new bytes were taken for safe because 0.4.1 counts a garbled list at the full rating. It does so only for a present key, and at the present rating. It also carries such a list on as a writer.

**Fix.** `roster version 8` reads every slot. It refuses for a retired slot that shows claims in the new form, and for bids that the present key's rating does not cover, whatever the flags.
Only a site can write its claims anew, and only under version 8. So the command then waits for all of them. If some are left, it puts version 9 back, under which 0.4.1 does not start. `submit` leaves that switch to this command.

**A bug of the fix,** which a model tester found: a second run without `--despite-bids` put version 9 back under voters that had gone over to 0.4.1. Only the run that has switched undoes that now (`a_later_run_never_undoes_the_way_back`).

**Rejected.** Asking beforehand which sites run: no voter knows of every light site, and one can stop after its answer. Leaving version 8 in force and failing: only an exit status would then stand between the operator and the loss.
Letting a retired slot pass while a doubt covers its claims: `settle` can end that doubt later.

**Tests.** `a_retired_sites_claims_close_the_way_back`, `the_way_back_is_undone_unless_every_seller_has_written_its_claims_anew`.

**Cost.** A fleet that has retired a seller under version 9 cannot go back. Every seller must run while the command does. A try that fails takes 75 s, in which no bids are taken, and two changes of the roster.

## The flag that kept bids

`--despite-bids` left bids for 0.4.1 to count at their site's rating. By reading, a later retirement, new key or lower rating then freed them from the operator's `--free-from` on, and the check of that word leaves out the site's own claims.
A check in `submit` would not do, since the operator has gone back to 0.4.1 too. So the flag is gone. **Cost:** a fleet must give its bids back before it goes back. The second test of [an interrupted way back](interrupted-way-back-stays.md) shows the refusal.
