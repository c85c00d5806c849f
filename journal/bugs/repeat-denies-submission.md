# A repeated `submit` said that the change was not submitted

**Found by** a model tester, on real processes.

**How it showed.** In a fleet of two, the `submit` of a new key with `--free-from` timed out. Its repeat said "roster 1 was not submitted", and that roster then came into force.

**Cause.** The check of `--free-from` worded its refusals as if each try were the first.

**Fix.** A repeat says that the change may come into force by an earlier try. The manual says that a pair's `submit` waits for the new node.

**Test.** `a_repeated_submit_does_not_deny_the_first`.

**Cost.** None.
