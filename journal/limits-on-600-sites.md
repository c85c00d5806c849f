# Overload and recovery on 600 sites

## The questions

The cures for late homes, crowded hubs, stalled rounds and thin voters were each shown on a small fleet or in the simulator. One machine cannot run 600 voters at the full rates, nor 100,000 homes that each make every check. So the mixed fleet must say:

1. With all 600 voting, do calls fail as a load begins, after a blackout, after a region could not send, or when f voters start on empty disks or on their own?
2. Are 100,000 homes served beside 121 voters and 479 followers, and how soon do they return after all voters restart?
3. Do calls fail among 40 lying voters and 100 hostile followers that have machines of their own?
4. Is a calm fleet as quick as with 0.5.0?

## Method

The mixed fleet of [the manual](../docs/performance.md) ran on two sets of 150 machines, with the builds in turn on each. "First" is 1497e923 and "second" is 489750c7. Neither had link-time optimization, which 0.5.0 had, and each used its own client.
The second set's machines lacked AVX-512. The median machine lost 1 to 9% of its time, and the worst 37 to 68%. **That is fewer than three runs of each,** and later fixes have not run here. Every history passed.

## 600 vote

One run of `turns --duration 120` has all four faults: all are killed at second 5 and start at 8, a region cannot send for 10 s, 199 voters on fibre start on empty disks at 70, and the same 199 are killed at 100 and start at 103.

| | Aim | 0.5.0, on each set | First | Second, twice |
|---|---|---|---|---|
| Failed calls as the load begins | None | 832; 1,103 | 639 | **405, 180** |
| After the blackout, the last call that failed began, in s from the start | 10 | Over 23; 11 | 19 | 6, **15** |
| The same after the region's healing | 2 | 7; about 16 | 5 | **2,** 0 |
| Empty disks: updates stop, but for a round or two, for s | 8 | 27; over 30 | 14 | **15, 13** |
| Their own disks | | 4; hidden by the last | 6 | 7, 7 |

In both of the second's runs a few more calls failed 8 to 15 s after the healing: 76 and 7. In a run with no fault, 633 failed as the load began, against 882.

- **The load's start.** Nodes had run for 15 s at most. In the first run, 14 of 28 thin voters had left the rounds by then. Longer trains did not end the failures, and we did not count who had left.
- **Empty disks.** The first run's logs show a thin voter that still lacked the newest view 9 s after the fault. The simulator fetches that view in 1.5 s, so the rest may be handshakes and slow start. That is a guess.

## 121 vote

Pairs are scan / acknowledgment p99, in ms. Fibre is without the tenth of the machines that lost most time.

| Calm | Fibre | Pooled fibre | Cellular | Thin | Failed calls |
|---|---|---|---|---|---|
| 0.5.0, first set | 104 / 481 | 171 / 553 | 232 / 705 | 1,480 / 2,486 | None |
| First | 101 / 528 | 182 / 605 | 326 / 817 | **2,387 / 2,967** | 2 |
| 0.5.0, second set | 80 / 468, 93 / 500 | 87 / 479, 178 / 606 | 181 / 585, 193 / 685 | 1,205 / 1,907, 1,230 / 1,925 | 0, 101 |
| Second | 86 / 467, 84 / 449 | 201 / 594, 138 / 515 | 156 / 586, 155 / 564 | **1,996 / 2,929, 1,937 / 2,532** | 26, 0 |

**Thin followers' tails have regressed,** by three fifths for scans, in all three pairs. We guessed that repeated polls had hidden TCP's timeouts, but [the causes were others](polls-through-both-voters.md). ([That guess was wrong.](bugs/thin-followers-tails-grew.md)) With 600 voters, fibre had 109 / 747 against 107 / 716, and thin sites 1,848 / 2,725 against 1,035 / 2,215, in one run each.

| 40 voters and 100 followers lie, on 35 machines of their own | Pooled fibre | Cellular | Failed: fibre, cellular, thin of 10,500 |
|---|---|---|---|
| 0.5.0, first set | 4,122 / 4,993 | 1,232 / 3,337 | 1,081, 57, 464 |
| First | 1,098 / 2,702 | 1,046 / 3,039 | 29, 0, 509 |
| 0.5.0, second set | 2,151 / 2,983 | 1,320 / 2,876 | 114, 0, 596 |
| Second | 1,051 / 2,942 | 1,085 / 3,247 | 228, 0, 424 |

The liars were 0.5.0's in every run. Scans gained, but rounds still take four times as long as in the calm, and the aims of twice calm and 1% on thin links are **missed**.

## 100,000 homes

This is one run of the first build, with ten more machines of 8 cores. 0.5.0 was not run beside it: [its figures](homes-at-the-limit.md) are from other machines.

| | Result |
|---|---|
| The admission | It took 369 s. In its first 280 s, 13,977 of 4.35 million calls failed: 11,340 on thin links, 2,560 at voters and 77 at followers on fibre. Each machine's history was checked alone |
| Under the homes' load | About 2.7% of all scans and 5 to 14% of all updates failed. A round took 1.6 s |
| All voters restart | Scans returned after 42 s, and **no update was saved in 67 s** |
| A voter's peak memory | 348 MiB at the median before the restart, and 516 at most |

The gateway's thread took only an eighth of a core. The bulk thread, which holds the core's lock, took 60 to 80%, with a flat profile of which signatures were about a fifth. A cut has 34 KB, and voters often left the rounds.
After the restart, [one search](bugs/rebuild-searches-in-every-turn.md) took up to half of a voter, and one voter supplied 22 MB in 8 s to peers. That search and [the cost of a change](cheaper-changes.md) were mended afterwards, and have not run here.
