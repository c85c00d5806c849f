# The first fixes after 0.5.0, checked together

## No new wire version

Every fix works under wire version 9, beside 0.5.0. The last new version brought many of these bugs, and none of the losses or wrong answers here needed another.
The price is a few encodings that an old node can pass over: ranges that are signed again ahead of a cut, spare bits in a list, and a flag on a value that is only saved again.

## The main job

31 voters and 69 followers on one quiet machine with 32 cores, for 20 s each, in turn: `scripts/bench/local target/release/stillframe 31 --followers 69 --duration 20`. The fixes are those up to 8a8c1db7.

| Pooled p99s, ms | Scans | Acknowledgments | Processor seconds |
|---|---|---|---|
| 0.5.0 | 17, 18, 18 | 123, 126, 121 | 397, 388, 389 |
| With the fixes | 18, 16, 17 | 128, 113, 117 | 382, 405, 400 |

No call failed, and every history passed. The waits follow the host's steal, which was 1 to 5%, so they show no difference. That includes the checks for overflow. Scans at 600 sites are in [late-scans](late-scans.md).

## The testers' scripts

Of the 70 runs of scripts for the wrong answers, the operator's steps, memory and the bridge, 67 held at 8a8c1db7. Three no longer reach their case:

| Script | Why |
|---|---|
| `retiring_rewrites_ledger` | It waits for zeros in dropped periods, which `bids` now leaves out |
| `expired_ledger_says_nothing_sold` | Its last bid no longer fits, since a list keeps 3% free for give-backs |
| `going_back_erases_light_sites_claims` | The way back is now refused while the seller is off |

Copies with only that step changed hold, and had [a second reading](checks-changed-after-0.5.md). The load of every request held in three runs of three, and with full lists in one of three. Its two failures are among [the known issues](../docs/limits.md#known-issues): a forgotten id after a restart, and merged reservations.
With their checkers made stricter again, each load ran once more at 8a8c1db7. That of every request held. That of bids oversold nothing, and failed on [seven give-backs](bugs/unmarked-grant-loses-its-past.md).

Three model testers found 19 bugs in the release. Seven more tried the fixes and found 26, most of them made by the fixes, and one an oversale. So a fix that no tester has tried is likely to have a bug: [the leads](leads-after-0.5.md) say which those are.
