# A node that had missed a change said that a slot does not exist

**Found by** a model tester. A node that was cut off answered 422 for a slot with an acknowledged value.

**Cause.** A voter believed its own roster. A guest scanned, but refused even if that failed. A light site's `value_too_large` took the same path.

**Fix.** Any node refuses by its roster only after a scan, and answers 503 without one.

**Tests.** `a_node_that_cannot_scan_does_not_say_that_a_slot_is_lacking`.

**Cost.** Such a refusal takes a scan.
