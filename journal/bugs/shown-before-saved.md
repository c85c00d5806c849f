# A liar's mark and a roster's proof were shown before they were saved

A model tester read it in the code, and [lasting-evidence.md](../lasting-evidence.md) had accepted a part of it.

**How it showed.** With the save held back, scans marked a liar and `submit` succeeded, though a blackout would then have taken both. A failed save was a warning,
and was not tried again.

**Cause.** `data/evidence` and `roster.proof` are written on threads of their own, which told no one how that went.

**Fix.** Both threads report back. Scans and the status show only evidence that is on disk, and a failure to save it stops the node, as any failure in `data/` does.
`submit` is answered once the node has written its proof. That file is outside `data/`, which alone must be writable, so a failure there is logged and tried again each second.
Saving on the driver's thread would have been shorter, but each new liar would then hold up the node for two syncs.

**Tests.** `tests/cluster/small_files.rs`.

**Cost.** A mark and the answer to `submit` come a few syncs later. A node votes under a new roster without waiting for `roster.proof`, since its log has that roster by then.
