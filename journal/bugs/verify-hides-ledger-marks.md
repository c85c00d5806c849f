# `verify` hid a ledger's marks, and passed a made-up `undecided`

**Found by** a model tester.

**How it showed.** It printed the amounts of a `partial` ledger as verified, with no mark, in JSON too.

**Cause.** It checked and printed three amounts, and nothing else.

**Fix.** It prints each mark that the ledger has anywhere or that the views show, with the sites. `undecided` must lie between what the views show as undecided for good and all that they show as asked for. It cannot be exact, since a withdrawal needs no proof, and saved ledgers have none.

**Test.** `verify_passes_on_every_mark_and_no_amount_that_the_views_lack`.

**Cost.** None.
