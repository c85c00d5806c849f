# Results of the fixes after 0.5.0

This entry gathers every aim with its result, the model testers' scripts, and what became of the manual's contradictions. The linked entries have the methods and the worse runs. Pairs are scan / acknowledgment p99, in ms.

## The aims

| Case | Aim | Result |
|---|---|---|
| [600 sites on 32 cores, through a pause](overload-measured-again.md#600-sites-on-one-machine) | No failed call in six runs | Met, in the seconds that were reported |
| [Four times capacity](overload-measured-again.md#goodput) | 80% of the best rate, and the rest refused in time | Nearly met through both clients. **Missed** over HTTP/1.1, where a voter also serves a quarter fewer updates than 0.5.0 |
| [Starved voters](overload-measured-again.md#starved-voters) | At most 1% of healthy sites' calls fail, and none is answered 1 s late | The first is met. The second is **missed** with 1,000 open calls |
| [100,000 homes beside 600 sites](homes-beside-600.md) | No failed call, and 256 MiB | **Missed.** After the first minute 12 of the homes' 116,569 calls fail, and 1 to 2% on fibre. A voter takes 381 MiB |
| Their admission, and a restart of all voters | No failed call. Updates in 10 s, and homes in 60 | **Missed,** but for the homes' return. Voters fail 335 calls, and updates take 18 s |
| 40 voters and 100 followers lie | Twice calm, and no failed call but 1% on thin links | **Missed:** 409 / 2,353, and 2% on thin links |
| f of 600 voters start on empty disks | Updates stop for 8 s | **Missed:** 13, from 22 |
| A load begins, a blackout, and a region that cannot send | No failure, none after 10 s, and none after 2 s | **Missed:** 200 calls, 18 s and 8 s |
| [121 of 600 vote, on fibre](time-after-0.5.md#in-turn-with-050) | 0.6 / 0.75 of 0.5.0's | **Missed:** 0.72 / 0.86 in three pairs. One pair after the last fixes had 1.13 / 1.09, with twice the steal in the new build's run |
| All 600 vote | 0.7 / 0.7 | **Missed:** 0.77 / 1.07 |
| Cellular and thin sites | No worse | About level, from 0.72 to 1.15. That one later pair had 1.34 for thin sites' scans |
| [500 sites on one machine](a-thousand-sites-on-one-machine.md#in-turn-with-050-and-etcd) | Half of etcd's scans, and half of 0.5.0's acknowledgments | **Missed:** 116 / 752, against etcd's 114 and 178, and 0.5.0's 1,065 |
| The most sites on that machine | 1,000 | **Missed:** 800 |

On one idle machine those last fixes cost nothing. With 31 voters and 369 followers, 7b012d54 had 83 / 604, 88 / 604 and 74 / 556, and in turn with it 588f877e had 89 / 643, 75 / 593 and 78 / 511. Neither had link-time optimization.

An [hour's soak](overload-measured-again.md#an-hours-soak) kept its memory flat and gave no wrong answer, but 2% of its updates timed out. The sweep of 100,000 seeds, the whole of `scripts/weaken` and `audit full` were **not run** after the last changes to the kernel. Its model checks, CI's seeds and CI's sample of weakenings were.

## The model testers' scripts

331 ran at 7b012d54, seven at a time among about 400 runnable threads, and 309 held. The 66 on the wrong answers, lost data and memory of 0.5.0 ran again at c81ff861, where the same three gave no verdict and the rest held.

| Scripts that did not hold | Why |
|---|---|
| `retiring_rewrites_ledger`, `expired_ledger_says_nothing_sold`, `going_back_erases_light_sites_claims` | No verdict, since a fix refuses one of their steps. [Adapted copies held](fixes-after-0.5.md#the-testers-scripts) |
| `market_under_faults`, `everything_under_faults` of the journey | They demand rules that have changed on purpose. [Adapted copies](selling-and-archive-checked.md) oversold nothing, but do not all hold |
| `twin_stops_original`, `restarted_standby_stops_original` | As on 0.5.0: a copy that writes takes the slot |
| `salvage_erases_claims`, `agent_sells_after_give_back`, `refusal_is_below_floor`, `dead_rival_is_called_limit`, `guest_takes_mark_back`, `liar_lets_marked_light_site_write`, `second_begin_overwrites_log`, `second_copy_erases_grant` | No verdict, [as on 0.5.0](old-finds-on-0.5.md) |
| `odd_bodies` | It missed its case, and held in a second run |
| `thin_voter_times_out`, `liars_keep_thin_voter_in` | **Calls failed on the crowded machine.** Both held at c81ff861 on a quiet one |
| `alerts_fire_below_their_bounds`, `guests_never_return_after_outage` | No verdict on the crowded machine. Both held on the quiet one |
| `storms` | No verdict, since `begin` refused at a site that held more than the restart. It held in a second run |

The other 19, on waits, load, overload and recovery, need a quiet machine. All held there at c81ff861.

The last recorded loads ran at c81ff861, with a model tester's own checker: liars, spares, NAT, nodes of 0.5.0, pauses and power cuts. All seven, and a scripted run on convictions, held, with about 35,000 acknowledgments and 107,000 views. Two fixes for memory, and one in the Rust client, came after them.

## The manual's contradictions

A model tester listed 33 places where the pages of 0.5.0 disagreed with each other or with the brief.

| Outcome | Which |
|---|---|
| A fix made the stronger sentence true | A follower leaves voters that drop its entries, a flood of polls gets only a trickle, changes of ratings take little memory, and an id claims once across a restart |
| The words were loose, and are mended | Two copies under wire version 8, restores in place, a watch's staleness, an archive's gaps and final answers, the figures for liars, disks and links, a thin voter's promises, the pause at a large change, the delays that the promises assume, and 0.5.0's claim to have closed the known ways to lose an update |
| The stronger sentence stands as the promise, and its breach is [a known issue](../docs/limits.md#known-issues) | Calls that time out among correct nodes, memory among liars, a full list in a pool with no calendar, clocks that hide a pause, a lowered rating, a liar that is never marked, a dropped MQTT message, and 100,000 light sites |
| **Left as they were** | A repeat that gets `unsure` or no receipt, the rules of `--free-from`, lost disks at over f voters, the brief's load with random values, and the brief's 199 faults against a layout with 121 voters |

The same tester listed 28 promises that were weaker than in 0.4.0. They were not gone through one by one. The manual was to shrink to 22,000 words, and has about 33,000.
