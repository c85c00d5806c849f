# Bad shares and bad heads

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** A third of 100 processes sending bad shares stopped updates for 0.44 s when they began, and a third falling silent did about the same.
Over ten seconds that one stall is the p99. It came to light in the timelines of `stillframe-chaos -v`, where only the first second was bad.

**Method.** A throwaway build printed each tally's end, repeat and bad total, and each change of head. Figures are scan / acknowledgment p99 in ms.
"Simulated" is `measure --regions 1 --warm-up 0s --span 5s --work 1.5`, 33 of 100 lying, where no liars give 11 / 130. Other work kept the machine at a load of 45 to 180,
so real runs show little.

## Causes

| Lie | Cause | Change |
|---|---|---|
| `bad-share`, `garble` | The lead searched the rows' sums itself, turned one row strict at a time, and counted nothing meanwhile | One bad total has all heads search side by side (`4166c10`) |
| the same | A tally often ended by other sums before its search did, so a liar spoilt total after total: 68 bad totals found one | The search outlives its tally (`95fef3b`) |
| `silent` | A repeat went to 40 of 49 missing voters at random, and every correct one was needed. One wave took three repeats and 346 ms | Those in no sum go first |
| `silent`, `swallow` | A mute head stayed for 110 ms or more, and so did one successor in three | Its voters' direct answers convict it, and one of them succeeds it |
| any | A candidate that no one served yet replaced every head, and so forgot which ones worked | Silence counts only once a call has its quorum |
| `mixed` at 600 | A quarter of the voters fetched for 30 ms after the call to vouch | They begin at the call for claims (`a3054be`) |

| Simulated, each seed | Before | After |
|---|---|---|
| `bad-share` | 17 / 158, 26 / 192, 26 / 168 | 13 / 141, 14 / 140 |
| `garble` | 77 / 448, 48 / 343, 54 / 396 | 20 / 216, 57 / 293 |
| `silent` | 70 / 332, 96 / 438 | 35 / 225, 53 / 209 |
| `swallow`, whose tail comes from the waves | 11 / 180, 12 / 176 | 11 / 181, 13 / 192 |

"After" is about `95fef3b`. The early fetch took the median acknowledgment at 600 from 313 to 303 under a correct lead, and from 383 to 342 under `mixed`, one run each.

Real processes, 10 s, one run each, `493ffa3` against the end of this work. The second includes other changes to polls and waves, and no liars gave 20 / 143 and 41 / 169.

| | Before | After |
|---|---|---|
| `bad-share` | 41 / 201, and 61 / 597 in an earlier run of 8 s | 41 / 195 |
| `silent` | 126 / 506 | 54 / 461 |
| `garble` | 48 / 339 | 206 / 876 |

## Choices

- **Strict for two seconds.** A strict head pays a pairing for each sum, and a bad share outside that time costs one round trip. So rows no longer stay strict for a whole term.
- **No accusations travel.** A head cannot prove that a share was bad. But a certificate holds only good shares, so a new head checks its signers first, and sends their sum at once.
- **One search** serves heads and proposers. It takes one pairing a turn, and none for the second half of a bad sum whose first half is good.

## What failed

- **Convicting a head on direct answers alone.** Liars answer at once, while correct voters wait for the wave. `garble` had 20 correct heads replaced in 5 s. Waiting for the call's quorum left none.
- **Judging each call's sum against its direct answers** (`adb0392`, removed in `abc5388`). It was meant for heads that pass on only their fellows. Over six seeds, acknowledgments among
  garblers were worse in four, and `swallow` and `skim` were no better.
- **Probing half of any row that was late.** On a busy machine one pause then made a correct head miss half its row. A row is now probed so only after its call is won, and a head is cleared
  of a voter whose shares it mostly passes on. Under a correct lead and `skim`, real heads changed 39 times in one run before, 6 in another, and 4 after.

**Wrong guess: that `rival` costs votes.** Voters give rivals about one signature a second, and from the second second on the simulator gives 12 / 128. The first second's 47 ms comes with
up to 50 handshakes a node, as 33 rivals connect to everyone. Admission was left as it was.

**Still open.** Real `garble` is bad for its first two seconds. In a row that is half liars every correct head is framed, at doubling intervals. Under a lead that is itself a liar, real heads
changed 26 and 44 times in two runs, which is not explained.
