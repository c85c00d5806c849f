# A site that left 0.3.0 early, and went back, stalls the upgrade (open)

**Found by** a model tester.

**How it shows.** One of four sites switches before the others, and goes back to 0.3.0 on an empty disk, which the manual does not offer. At the real switch another site is down, and the other three do not serve.

**Cause.** The folder notes that its log was converted. So `open_log`, in `crates/node/src/usage.rs`, takes the new log of the old format for a restored copy, and the site counts among the f.

**Fix.** None has been tried. That rule is what keeps a real backup of 0.3.0 from voting.

**Test.** None, since it needs the program of 0.3.0, which the tests of open bugs lack.
