# Liars that cut first in every round leave an owner out for up to 3n rounds

A model tester read it in the documents. It is open, and no fix has been run.

**How it shows.** `liars_that_cut_first_leave_an_owner_out`, in `crates/sim/tests/known_issues.rs`, is expected to fail. It gives the liars every round by a setting. With the usual order they must outrun every correct cutter.

**Cause.** Voters insist on one slot's plea at a time, for three rounds, and only on a plea that is 16 rounds old.

**What a fix must meet.** Insisting on all old pleas at once would end the wait after about 20 rounds. But each liar can plead with only some voters, which costs a correct cutter a second cut. With 199 liars taking turns, that is every round.
A run for each eighth of the slots would cut the wait to about 40 rounds, at an eighth of that risk for each liar. The cutter must then be sent, and take in, many pleas at once.

`known_issue_withheld_certificates_slow_a_scanner_by_over_half`, in `detours/polls.rs`, is open too. The test beside it shows that the scan loses less than 20 ms.
