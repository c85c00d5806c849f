# The Python client gave back another id than it had bid with

**Found by** a model tester. With an id that is an enum, a `datetime` or bytes, `give_back_bid` answered `kept` 0, with a receipt, while the bid still held its power.

**Cause.** `bid` spelt the id as JSON does, in the body. The give-back spelt it with `str`, in the path, and so cancelled another id. A pool's name had the same two spellings.

**Fix.** A path spells it as a body does, and refuses what is no text there.

**Test.** `test_a_give_back_names_the_bid_that_its_id_made`. It cost nothing.
