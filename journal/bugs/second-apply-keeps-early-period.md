# A second `apply` kept the first one's period

**Found by** a model tester, on real processes.

**How it showed.** `apply --retire --free-from 100` was interrupted, and the site sold on. A second run with 221 put 100 in force, and 600 of 1,000 were granted again.

**Cause.** A command that resumes did not compare its argument with what it had signed.

**Fix.** `apply`, `retire` and `rekey` refuse if a change that is not shown to be in force frees a period that they do not. Every summary counts the pending changes.

**Test.** `a_pending_period_is_not_carried_out_by_a_command_that_names_a_later_one`.

**Cost.** Changes that are signed before one `submit` cannot name rising periods.

**The rest.** A second model tester oversold in the same way with `pool` and `settle`, which now refuse too. Where the change had come into force unnoticed, the advice led nowhere, so `withdraw` now saves its proof. The same test covers these.
