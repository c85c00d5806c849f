# A desk could write for ever after a call had timed out

**Found by** reading, after a model tester's script for it. That did not show it on real processes.

**How it showed.** In a test of the desk, a caller left between a claim and its mark, and later views lacked the pool. The desk went on asking for writes.

**Cause.** The case of a mark ended only on a view with the whole pool, which a light site's need not be. Until then the desk asked for newer views.

**Fix.** A case with no calls ends as soon as its write is saved. That costs nothing.

**Test.** `a_mark_that_nobody_waits_for_ends_on_a_view_that_lacks_its_pool`.
