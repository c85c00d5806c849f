# Open bugs were listed as assumptions and limits

**Found by** a model tester, who compared the manuals of 0.4.1 and 0.5.0.

**How it showed.** The README said that no known issue loses an update, shows a wrong scan or oversells. That held only because such rows had [moved to other lists](../assumptions.md), with no cure.

| Case | Why it is a bug |
|---|---|
| Disk images serve an earlier roster, with no alert | It takes three faults where the present f is three. The script's promise had been reworded, and f redefined for each roster |
| Two copies under wire version 8 | Power is sold twice. The manual describes standbys, and a cluster with no operator's key cannot leave version 8 |
| A late update with no ticket, and an opening with `keep` | They take only a delay, or a crash and a slow voter |
| A guest's lost mark | One liar and one guest's disk make a total wrong |
| A false round | One liar, and the refusals outlast its repair |
| Round trips of seconds, a line with only UDP, clients that starve the rounds, and a silent member among the dead | Each is a stall within the promises' faults, and had an expected failure all along |

**Cause.** The rows moved by argument. Two expected failures also got names that the check of the known issues did not look for, so one had no row at all.

**Fix.** The rows are back in the known issues, and in the README. The script has its first promise again. None of the bugs is cured by this.

**Test.** `test_the_known_issues_name_just_the_expected_failures` now counts every Rust test that must panic, but for four that it names, and every Python file with an `xfail`.
`early_update_replaces_standbys_under_version_8` shows on real processes what only the manual had said.
