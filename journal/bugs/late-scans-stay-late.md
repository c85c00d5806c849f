# Scans that piled up after a pause never drained

**Found by** model testers. A steady load of large scans was served in under 100 ms. After a pause of 2 s, most of it still failed 30 s later, at several times the bytes. With 600 sites on one machine, up to 211,103 of 270,000 calls failed after a pause of 4 s. It explains [the run that collapsed](../one-machine-in-0.5.md#one-run-collapsed).

**Cause.** Each scan that overlapped others was sent its own copy of all that had changed, and at last the whole view. The node sent them oldest first with no deadline, and forgot tokens that open scans still needed.

**Fix.** Both clients share scans of large views. For any other client, the node sends the newest first, refuses what has waited too long, keeps open scans' tokens, and sends a late scan no guesses. [late-scans](../late-scans.md) has the design, the two tries that failed, the measurements and the cost.

**Tests.** `late_scans::` and `shared_scans::` in `crates/api/tests/api`, those of `outflow.rs` and `sharing.rs`, and `python/tests/test_shared_scans.py`.
