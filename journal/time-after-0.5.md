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

## After

This is 2d224c80 with the trace, without link-time optimization, in one run of each layout on other machines. The median one lost 2% of its time, and the worst 34 to 41%. Later commits mend only stalls and a wrong ban.

| At fibre sites: median / p99 | The limit | 121 vote | In limits | 600 vote | In limits |
|---|---|---|---|---|---|
| A scan | 22 to 24 | 37 / 67 | 1.5 / 2.8 | 54 / 194 | 2.5 / 8.8 |
| An acknowledgment | 135 / 180 | 249 / 404 | 1.8 / 2.2 | 444 / 694 | 3.3 / 3.9 |

| From the last certificate: when half, 90% and the last on fibre had finished | 121 vote | 600 vote |
|---|---|---|
| A voter's entry is signed | 33, 51, 64 | 81, 101, 139 |
| It is at the cutter | 57, 70, 116 | 115, 134, 220 |
| *The cut leaves* | 96 | 178 |
| A voter vouches | 119, 142, 179 | 216, 247, 395 |
| It votes | 150, 169, 190 | 292, 317, 384 |
| *The certificate is made* | **162** | **321** |
| A voter has the view | 175, 194, 235 | 343, 366, 521 |
| A follower has it | 181, 198, 244 | |

| Up to the 90%, on fibre | Computing | Sending | Queued for a core | On disk | Waiting |
|---|---|---|---|---|---|
| A round at a voter among 121 | 39 | 0.6 | 25 | 4 | 94 |
| At a follower, without the thread that unpacks views | 4 | | 5 | | 154 |
| At a voter among 600 | 31 | 1.3 | 103 | 4 | 185 |
| A scan among 121 | 1.3 | 0.1 | 1.9 | | 30 |
| Its slowest 1% | 3.4 | 0.4 | 16 | | 47 |
| A scan among 600 | 2.8 | 0.4 | 8.3 | | 39 |
| Its slowest 1% | 16 | 2.4 | 95 | | 186 |

**Why the last were last.** Their own machines were paused. Among 121, 68% of the slowest scans are on five machines, where it was 30%, and 4% went through a gateway on a much stolen one, where it was 23%. Among 600, 86% are on five machines.
Rounds are as long as before, and so is a voter's computing.

## In turn with 0.5.0

Both are release builds, and each made its own load: three runs of 15 s each, after 8 of warm-up. Every history passed. The median machine lost 1 to 3% of its time, and the worst 36 to 51%.
Pairs are scan / acknowledgment p99, and fibre is without the tenth of the machines that lost most.

| | Fibre | Pooled fibre | Cellular | Thin | Failed calls on thin links: measured; in the warm-up |
|---|---|---|---|---|---|
@@ROWS@@

@@VERDICT@@

## What stands in the way

| Gap | Measured | Tried |
|---|---|---|
| Scans among 121 | The median is 36, of which the poll takes 33 for its 22. So the tail now adds 20, and less than half of that is needed | [Both voters, and a thread for views](polls-through-both-voters.md), gave most of the gain. [The beat, backups and quick hubs](quicker-polls.md) gave 3. Two hubs for a block, shorter turns and earlier reports lost |
| Acknowledgments among 121 | A round takes 160, and an update can wait for a whole one before its own. With no missed wave the p99 would be about 345 | [Gleaning and a learned lead](when-followers-sign.md) cut the misses. [A voter's computing](a-voters-computing.md) hardly fell: batches over parsed keys would need a signature check of our own |
| Both among 600 | A voter is queued for 103 in each round, since four share two cores and have their work at once. One poll in ten meets a vote | A shorter rest, a longer wait at the cutter, and checking a seal's signatures ahead all lost |
| One machine | Each follower hashes every value and checks a pairing in each round | [Its own entry](a-thousand-sites-on-one-machine.md) |
