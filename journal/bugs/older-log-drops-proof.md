# A start with an older log dropped the proof that a member lied

**Found by** a model tester, in the code, and then shown on real processes.

**How it showed.** A node had a proof in `data/evidence` that was made under roster 1, and started with a log that was under roster 0. Its scans no longer marked the liar, it told no peer, and its next save would have erased the proof.
The two files are written by different threads, so a power cut just after a change can do that, as can a log that is restored or set aside.

**Cause.** The file was read once, and only what held under the log's roster was kept.

**Fix.** The rest of the file is kept too, in memory and in every save, and is checked again under each roster that the node enters.

**Test.** `a_proof_outlasts_a_start_with_a_log_from_before_its_roster`.

**Cost.** A line that never holds again may stay in the file, and is checked at each start and change.
