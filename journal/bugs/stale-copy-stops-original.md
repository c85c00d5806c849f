# An old copy that never wrote stopped its original

**Found by** a model tester, who started a backup of a voter by mistake.

**How it showed.** The original had written since the backup, the roster had changed, and it had been restarted. It exited with 4, and the copy went on.

**Cause.** One note served two rules. R24 moves it on with each roster, and R23 took the voter's rank from it. So the original had lost its last take, and the backup had not.

**Fix.** When the note moves past a take, the folder keeps that in `data/take`. The note's file stays as 0.5.0 reads it.

**Cost.** One more small write for each roster. A take that 0.5.0 has already forgotten stays so until the site's next write.

**Test.** `stale_copy_stops_original`.
