# A `keygen` that was cut short left a folder that the next one refused

**Found by** a model tester, with a full disk.

**How it showed.** `secret.key exists, and will not be overwritten`, in a folder with no `public.key` or log.

**Cause.** The files were made in place, the secret first.

**Fix.** They are made aside and moved in, as those of `init` are. The secret goes last, so no node can have run on a folder that the next `keygen` completes.

**Test.** `a_keygen_that_is_killed_at_any_step_can_be_repeated_and_keeps_the_settings`.

**Cost.** None.

**Not used.** Completing any folder that has only a `secret.key`. A restored backup looks the same, and would get a log that says that its key has never signed.
