# The first limit on a client's scans failed calls at a healthy node

**Found by** a model tester, before any release. Hasty scans starved patient ones, the third of three slow scans timed out, and two scans on dead connections blocked all others.

**Cause.** A client had two scans out at most, and a call could wait for one of those places for all of its time, whoever held them.

**Fix.** Only large views are limited, and a call waits for a fifth of its timeout, or 1 s at most, unless a later one with at least its time is out. See [late-scans](../late-scans.md#in-the-clients).

**Tests.** `hasty_scans_starve_no_patient_one`, `scans_that_take_most_of_their_timeout_can_overlap`, `scans_of_small_views_wait_for_no_other` and `scans_that_are_stuck_block_no_other`, in Rust and in Python.

**Cost.** While scans are late, one more is sent each second.
