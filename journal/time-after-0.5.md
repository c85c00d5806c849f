# Where the time goes after the fixes of 0.5.0

Times are in ms. The method and the limits are those of [the first tables](where-the-time-goes.md): 600 sites on the mixed fleet, with a trace.

## The questions for the fleet

One machine has neither real links nor other tenants, and cannot run 600 voters at the full rates. So these take all 150 machines.

1. Have the fixes moved the time, and why did thin sites get slower?
2. What does each change for speed gain by itself, where machines are paused at random?
3. How do all of them together compare with 0.5.0, in turn, under even and uneven traffic?

## Before

This is 65c19c4a without link-time optimization, in one run of each layout. The median machine lost 0 to 2% of its time, and the worst 9 to 33%.

| At fibre sites: median / p99 | The limit | 121 vote | In limits | 600 vote | In limits |
|---|---|---|---|---|---|
| A scan | 22 to 24 | 39 / 67 | 1.6 / 2.8 | 60 / 117 | 2.7 / 5.3 |
| An acknowledgment | 135 / 180 | 237 / 411 | 1.8 / 2.3 | 464 / 786 | 3.4 / 4.4 |

| From the last certificate: when half, 90% and the last on fibre had finished | 121 vote | 600 vote |
|---|---|---|
| A voter's entry is signed | 38, 42, 50 | 83, 91, 123 |
| It is at the cutter | 57, 67, 98 | 118, 150, 212 |
| *The cut leaves* | 87 | 181 |
| A voter vouches | 109, 122, 155 | 222, 241, 354 |
| It votes | 143, 150, 165 | 301, 322, 373 |
| *The certificate is made* | **157** | **335** |
| A voter has the view | 166, 171, 190 | 358, 368, 425 |
| A follower has it | 172, 180, 203 | |

| Up to the 90%, on fibre | Computing | Sending | Queued for a core | On disk | Waiting |
|---|---|---|---|---|---|
| A round at a voter among 121 | 39 | 0.6 | 21 | 4 | 92 |
| At a follower | 8 | | 10 | | 138 |
| At a voter among 600 | 32 | 1.5 | 106 | 5 | 195 |
| A scan among 121 | 2.0 | 0.1 | 2.8 | | 30 |
| Its slowest 1% | 6.5 | | 19 | | 42 |
| A scan among 600 | 2.6 | 0.4 | 8.4 | | 44 |
| Its slowest 1% | 9.0 | 1.7 | 58 | | 128 |

**Why the last were last.** The slowest scans queue for a core, and wait for others that do. The slowest updates missed a wave: they waited 229 and 542 to be signed, where a typical one waited 84 and 177.
The slowest thin scans waited 536 before their poll left, and 1,454 for their view.
