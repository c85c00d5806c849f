# A true receipt of 0.4.0 was refused

**Found by** a model tester, in the fix for [doubts](doubt-hides-listed-claims.md).

**Cause.** Nodes now count a site in doubt for at least its list, in case the operator's word was too early. The check of receipts did so too, though 0.4.0 had rightly granted by a true word.

**Fix.** That check takes the operator's word, as the promise does.

**Tests.** `a_receipt_takes_the_operators_word_that_a_retired_site_was_granted_nothing`.

**Cost.** `verify` also passes a receipt that rests on [too early a word](claims-rest-on-words.md).
