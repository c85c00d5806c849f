# Two tests of hubs faulted only a fixed third of them

**Found by** a model tester, in the project's history. When hubs began to take turns, `polls_go_through_other_hubs_when_every_first_one_drops_them` and `a_scanner_that_its_first_hubs_ignore_finds_others`
came to fault four fixed members of each block. Most polls then met no fault.

**Fix.** Both are back with their old limits, beside the weaker ones. No member is always first now, so the first loses every poll's first message to each block. In the second, the first four hubs that
the scanner asks in each block ignore it from then on. Both pass with no change to the product.

**Cost.** None.
