# `roster settle` lowered the limit of a range

**Found by** a model tester, in plain use.

**How it showed.** A site was retired with no period, a higher limit was signed for later, and a nearer range got 1,800. After `roster settle` the range had 1,000.

**Cause.** A word that reaches back to a doubt also ends the limits that were raised since, so `settle` [signs those again](settling-moves-a-limit.md). The repeated limits then stood after the range, and counted as cuts.

**Fix.** A change that has a word, and leaves the pool's limit and its timetable as they were, leaves the steps as they were too (C9). That also mends what 0.5.0 has signed.
The steps that the change repeated take its number, and so do those that a lower step hides. Otherwise a later word, which names the repetition, would not bring them forward.

We did not add an edit that ends only the doubts on grants. It would be plainer, but needs a new wire version.

**Cost.** Until it is upgraded, a node of 0.5.0 keeps the lower limit in such a range, and its `verify` refuses a receipt above that.

**Tests.** `settling_leaves_a_range_its_limit` and `each_limit_is_what_the_operator_last_said`.
