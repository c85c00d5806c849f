# A scan with `since` kept a liar's mark that had been cleared

**Found by** a model tester. After a liar was retired, both clients went on showing its slot as `equivocated`, in every later scan.

**Cause.** A view's id does not fix its marks. The node listed a slot again only if it had itself sent that view with the mark, and the client may have had it from a watch,
another node or an earlier process. The clients copied each unlisted slot with its mark.

**Fix.** A marked slot is always listed, so both clients clear the mark of every other. The API's description tells other clients to do so.

**Tests.** `a_scanner_drops_a_mark_of_which_the_node_knows_nothing` and `test_a_slot_that_is_not_listed_has_lost_its_mark`.

**Cost.** None.

**Dropped.** The node could list every slot that has ever been retired or re-keyed, which would mend clients of 0.2.0 too. Each scan would carry those values for ever.
