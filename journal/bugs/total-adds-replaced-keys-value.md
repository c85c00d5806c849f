# After a key was replaced, totals added the convicted key's value again

**Found by** a model tester. A thief's offer of 600 was left out once the thief was caught. After the runbook's `rekey`, the total went from 10 to 610 at every node.

**Cause.** A mark belongs to a key, and totals used it as if it belonged to a value. A new key ends the mark, but the slot keeps its value. A thief who was never caught was added too.

**Fix.** A total leaves out a value whose seq is below the first that the site's present key can have signed, and counts the slot as `unwritten`. A count of its own would have been clearer, but earlier clients would have dropped it, and their counts would no longer add up. The archive's totals use the same code.

"Present" goes by the roster of the view. A total used to step back one roster at most to find that, so one that two changes overtook had the wrong labels. It now steps back as far as it must.

**Tests.** `what_a_replaced_key_wrote_is_not_added` and `a_total_that_several_changes_overtake_goes_by_the_roster_of_its_view`.

**Cost.** A site whose key is replaced as a routine is left out until it next writes.
