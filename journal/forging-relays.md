# Forging relays, and what a sign of liars costs each round

Pairs are scan / acknowledgment p99 in ms. Each figure is one run.

**The problem.** On the fleet, 199 members telling `corrupt` gave 451 / 2,149, and 199 mixed liars 140 / 1,442, where calm was about 87 / 448.

## Where the time went

A node did not check the signatures in its sources' bundles. It met a forgery only when the entries that a cut named had another hash. It then asked for the batch's list, fetched the entries that differed, and only then banned the source.
With a third of the sources forging, no row mate had the list, so all asked the cutter. A third of the suppliers forged too, and nothing was held against them. Each new source was a liar one time in three, which took a further round to find.
The first cutter was not yet wary, so it could cut forgeries itself.

Once a node has seen any lie, it is wary for 20 s. A wary collector checked the Ed25519 signature of every share. That took as long as the shares took to come, twice a round.

## The changes

| Change | Why |
|---|---|
| One signature of each bundle is checked: at once by the first cutter and by wary nodes, and otherwise when a batch's hash is wrong | It takes 23 checks among 600, and no message. A source that is caught loses all its unchecked entries |
| If the sample finds nothing and the first peer has no list, all are checked | That finds a source which forges one entry in a bundle |
| A relay sends a new subscriber the entries that no view has yet | A node gets its missing rows side by side, and tests the new source within the round. It is sent once in a subscription's lease, so no timer was added |
| A wary node checks what it fetches by slot and seq, and strikes a supplier of forgeries | A correct supplier may pass on what it has not checked, so that is no ground for a ban |
| A wary collector checks only the signatures of voters that are in no recent seal or certificate | Those sums show whose shares were good. A liar that changes its ways costs one failed sum |
| A voter whose collectors have all been caught sends its share to others at once | All four lie for one sum in 81. Such a round took 690 ms in the simulator |

| The fleet, 10 s from the first lie | Before (3d1d3f8a) | After, with a log of every event |
|---|---|---|
| `corrupt` | 451 / 2,149 | 365 / 806 |
| Its median and longest acknowledgment | 643; 3,696 | 434; 2,713 |
| Mixed liars, seed 8101 | 140 / 1,442 | 148 / 1,067 |
| Their median and longest acknowledgment | 654; 2,646 | 502; 2,225 |
| Their mean `round_seal` and `round_certificate`. Calm has 41 and 38 | 77; 75 | 48; 43 |

The two columns are from different machines. A calm run on the second set gave 72 / 425. The longest waits there were at nodes 250 to 254, and node 253 had the longest scan of the calm run too.

**Step by step,** in the simulator, `measure --fleet -n 200 --start-speedup 10 --settle 2s --warm-up 3s --span 4s --lie-late --seed 1`:

| | Calm | `corrupt` | `mixed` |
|---|---|---|---|
| Before | 56 / 365 | 274 / 1,479 | 104 / 731 |
| The first four changes, which were not measured apart | 56 / 352 | 166 / 1,186 | 105 / 732 |
| With the last two | | 159 / 707 | |

Among 600, the first four took `mixed` from 178 / 1,257 to 167 / 1,423. So we put the fleet's gain among mixed liars down to the collectors.

## What failed

- **A cutter that checks signatures only while its probe is out,** and not as the wave comes in. The fleet gave 139 / 1,020 against 148 / 1,067, with the same mean `round_cut`. It was not committed.
- **Drawing the samples from the node's own random numbers.** That gives every seed another course, and two tests then failed. Both hang on their seeds, with or without this entry's changes:

| Test | Seeds that fail without the changes | Cause |
|---|---|---|
| `no_one_stands_in_when_polls_are_as_slow_as_ballots` | 4 of 12 | A member on a slow link misjudges the first cutter as late, and cuts beside it. No incumbent comes of that |
| `it_does_where_values_are_relayed` | 7 of 16 | Another member ends up as the first cutter, so the test does not reach its case. No operation was late |

For the first, three rules were tried. Standing in for a late member, and not taking its turn, passed all of 12 seeds but made a tenth fewer rounds. Doing so only if it had signed the last certificate failed 2 of 24.
Keeping a quick cutter whose turn was disputed failed 3 of 24, and made no fewer rounds. That one (8f1228c8) was taken out again for want of a run on the fleet.

### Two tries at the first second

Every node passed every proof to all 48 neighbours, and proofs were the commonest message of the first quarter second. So one draft passed on those that it had been shown to only twelve.
In one round on the fleet, a cutter began its probe with 151 entries missing, and 123 correct owners missed the round. So the other draft probed once more if many entries had come meanwhile.
They are the two commits before "Let the test of lying collectors reach its case". Simulated together as above, over 3 s:

| | Acknowledgment p99, without and with | Messages of proofs that a node sends in a second |
|---|---|---|
| `mixed`, seeds 1 to 3 | 695, 883, 778; 727, 853, 689 | 28 to 37; 17 to 19 |
| `equivocate` | 666; 559 | 58; 30 |
| `bad-share` | 1,283; 1,217 | 57; 25 |

Their only runs on the fleet met starved machines, where calm runs gave 314 / 789 and 418 / 869. Among mixed liars the hosts took away 12% of the processor time, and up to 65% at one machine.
Seeds 8101 and 8102 gave 692 / 1,702 and 745 / 1,847, and **138 and 42 operations timed out** at correct nodes, so both histories fail P5. No answer was wrong.
There was no run without the two drafts on those machines, so we cannot tell whether they helped or harmed. Both were taken out again.

## Still open

- **The first second among mixed liars.** Its three rounds take 300 to 600 ms each. Collectors search for bad shares, some 25 owners are convicted, every node leaves a source or two, and most voters fetch.
- **A wary cutter still takes twice as long** as a calm one, 162 ms against 80. Its probe takes 30 to 45, relays wait for lying row mates, and floods are aimed at it.
- **A failed incumbent leaves none,** since its first stand-in is the round's drawn member. The next draw is a liar one time in three, which cost 190 ms in one round.
- **Scans under `corrupt`** are still five times calm, and **the longest wait** is over 2 s. A node on a starved machine that misses the first round takes that long to catch up.
- **The single lies** were not ranked again at 600, since one run took five minutes of processor time. [The ranking at 120](scans-that-wait-for-views.md#lie-by-lie) stands, and nothing was done about `flood-polls` or `flush`.
