# A thread for rounds, and what a round costs

**The problem.** On the fleet, four nodes share two cores. Release 0.3.0 had p99s of 110 ms for scans and 670 for acknowledgments there, and 71 and 366 on twice the cores. So we took most of the
wait for work that was queued behind other work. One thread ran the rounds, TLS, hashing and coding.

## How we measured

A busy machine's runs differ by far more than any step here gains. So most figures come from a **mixed cluster**: 48 nodes at the full rates, which run the builds in turn
(`scripts/bench/local --with`), with each thread's time read from `/proc` over 10 s. Two groups of one build differed by 1.4%, so smaller differences mean nothing. The machine was overloaded
throughout, and made only 3 to 7 rounds a second. Fleet figures are single runs, which differ by about 4 ms for scans and 25 for acknowledgments.

## The thread

The TCP connections moved to a bulk thread, which locks the core only to hand it a message or give it a turn. Whichever thread has an event takes the turn, since to pass the event on costs a wake-up.
Each row adds to the one before, in two runs of a mixed cluster:

| Step | Processor, ms a second | A scan's mean wait for its view, ms |
|---|---|---|
| Before (`85699ed`) | 54.9, 53.7 | 12.6, 10.9 |
| No wake-up for an update that cannot be signed yet (`c2cd1fd`) | 55.4, 54.7 | 12.3, 11.0 |
| Small batches of datagrams outside a burst (`80d6a33`) | 54.7, 53.6 | 13.0, 12.3 |
| A new view goes to scans first (`e19bead`) | 54.3, 53.6 | 13.3, 11.0 |
| A thread for rounds (`fb124eb`) | 55.5, 54.2 | 10.0, 10.5 |
| Bundles are unpacked outside the lock (`3bc84ae`) | 55.6, 54.7 | 10.1, 9.2 |

On the fleet all five gave 74 / 449, between the release's 77 / 411 and 80 / 458. **So the guess was wrong:** a round waits for a core, and hardly for a thread. The split stays because handshakes and
large values no longer hold up a round. It costs 3 MiB.

The lock first went back and forth fairly, so the bulk thread got one call for each of the other's turns. A node that is behind takes long turns back to back, and its values would then starve. The round thread now
waits for a run of messages for as long as its own last turn took (`6b3482e`). We found this by reading, after one node among 199 liars had stayed behind for 6 s, and have not reproduced it.

## Priorities

None of these needs root, and none was kept (`90334f0`).

| On the fleet | Scan / acknowledgment p99 |
|---|---|
| Rounds, bulk and disk at nice 5, as before | 74 / 449 |
| Rounds and disk at nice 0 | 77 / 428. At 100 nodes on one machine, scan p99 went from 19 to 25 |
| Slices of 0.1 ms for reads and disk, 0.3 for clients and 1.5 for rounds | 83 / 460 |
| `SCHED_IDLE` for rounds and bulk | 73 / 451. Beside a compiler, 24 nodes went from 41 / 241 to 219 / 645 |

The read thread waits only 0.24 ms for a core at each wake-up, so there was little to gain.

## The roofline

This is `perf` on four of the fleet's machines at `538a1a7`, with random values and 4.9 rounds a second. A node took 27 ms a round. The shares include the load generator's tenth.

| Work | % | What bounds it |
|---|---|---|
| The operating system | 32 | About 230 switches a round, and 200 packets each way |
| BLS | 11 | Two checks and two signatures a round |
| BLAKE3 | 7 | The wave once as values, and three times as shards |
| Ed25519 | 6 | The row's 25 entries, and those of owners that the seal lacks |
| Reed-Solomon | 3 | Three transforms of the wave |
| AES-GCM | 3 | The wave in and out |
| Copies | 6 | Three into and out of rustls for each value received, and one to decode it |
| The allocator | 6 | Cache misses: a thread that wakes finds its caches cold |
| The core, the kernel and the driver | 9 | |
| HTTP | 6 | |
| The rest | 11 | No function has over 1.5% |

Cryptography and coding are 30%, so free logic, copies and allocation would save a fifth and no more. The nodes are also only half of a machine's work. The other half is the network: these
machines' tunnels take about 56 µs for a packet at each end, as estimated from a run with no updates. **Packets are the largest cost,** and a wave needs 2√n messages a node.

## Doing less

| Change | Its own gain | Kept |
|---|---|---|
| Fat link-time optimisation, with one codegen unit | 8%, 7% and 6% in three mixed clusters, and 16% of the HTTP thread. That build also had curve25519's AVX-512 code, which is worth under 1% and was not kept. A build takes three minutes in place of one | Yes |
| The same, but thin | 5% and 4% | No |
| A bundle leaves in one write, where it took two (`06c2cfa`) | 24 fewer packets a round at 600, and their acknowledgments. Counted, not timed | Yes |
| Coding in stripes, with GFNI (`3ed2214`) | A wave of 600 from cold caches: 3.6 to 2.55 ms. Of 2,000: 12.1 to 7.2. The library's table of 8 MiB goes | Yes |
| Passes over a seal read the batch's list, and not each item (`66bea5a`) | 1% in a mixed cluster. Those passes were 1.2% of the fleet's profile | Yes |
| Datagram calls keep their headers (`2e3d57b`) | 2% of the read thread | Yes |
| Only the pool's occupied slots are searched | Not timed. With 10,000 slots, most are empty | Yes |
| Three together (`5d30cc4`), on the fleet | 67 / 407 to 64 / 378. The wait for the cut fell from 88 ms to 79, and a machine's time for a round by 6% | Yes |
| Of those, TCP's acknowledgment waits for the neighbour's own message | Bare acknowledgments fall from 0.69 to 0.53 a message, among 25 | Yes |
| A relay sends in 5 steps, and not 10 | Nothing among 48 | Yes |
| The bulk thread naps for 2 ms after a bundle | Nothing among 48 | From 256 voters |
| Huge pages / no purging in mimalloc | 3.4% for 22 MiB more / 1.3% | No |
| glibc's allocator / jemalloc / tcmalloc | 1.5% / 1.5% / 3.8% | No: tcmalloc needs C++ |
| Differences with raw literals | Unpacking takes 3.6 µs in place of 5.1, but an entry has 276 bytes in place of 195 | No |

Stripes alone gained only a tenth, and with 2 KiB they lost, since BLAKE3 hashes long runs side by side. Our first GFNI engine took one column of all shards through every layer, to stay in the nearest cache.
It was no faster than the library, because gathering the column cost what it saved. Two layers a pass over whole shards is twice as fast. Hashing is now most of coding.

An [earlier trial](runtime.md) found no gain in link-time optimisation, since separate runs hid it.

At 100 nodes on one 32-core machine we ran the release in turn with a build from just before `d7f9635` with that optimisation, three times each. That includes every other change since the release.

| | Scan p99 | Acknowledgment p99 | Cores a node |
|---|---|---|---|
| The release | 19.9 to 20.7 | 136 to 142 | 0.208 |
| After | 11.6 to 11.9 | 131 to 134 | 0.172 to 0.177 |

The goal was 0.6 of the release's processor time, and this is 0.84. Twelve rounds a second take two thirds of it, and polls a quarter.

## A second search among 100

We looked again for the 0.6, with 100 nodes on a quiet 32-core machine and no link-time optimisation. There were 13 rounds a second.

| A node's thread | Processor, ms a second | Times that it got a core |
|---|---|---|
| Rounds | 84 | 200 |
| Reads | 48 | 600 |
| Bulk | 32 | 160 |
| Clients | 11 | 78 |
| Disk | 8 | 190 |

With all cores busy, checking a certificate and taking its view lasts 2.7 ms, so the two checks are most of the first row. In a profile of 36 nodes on an overloaded machine, the costliest function of the program was
the allocator, with 4%. These virtual machines cannot count instructions. The switches are in 70e20945, and each row has three runs of 6 s.

| Change | Cores a node | Scan p50 | Scan p99 | Acknowledgment p99 |
|---|---|---|---|---|
| None, in two series | 0.180 to 0.186 | 4.7 to 5.8 | 12.2 to 16.0 | 133 to 147 |
| Hubs tick every 4 ms, and not 2 | 0.175 to 0.176 | 6.0 to 6.5 | 11.9 to 13.3 | 133 to 135 |
| Polls use every second tick | 0.173 to 0.190 | 6.2 to 7.5 | 13.4 to 18.0 | 133 to 148 |
| Every fourth, with [changes for late owners](late-owners.md) | 0.163 to 0.172 | 8.8 to 9.1 | 17.7 to 18.4 | 157 to 162 |

Two naps ran on every second node of a mixed cluster. With one of 0.3 ms between the answers to a question, the read thread woke 2% less often and used the same time: answers already come in batches.
The bulk thread's nap, which larger fleets have, saved 3 to 4 ms a second. But 0.4% of the entries then missed their round, against 0 to 0.3%.

None was kept. Fewer polls buy 4% of the processor with a fifth of the median scan's wait. Even free polls would leave 0.13 core, so only fewer rounds reach 0.12, and those lengthen the acknowledgments.

## Light sites' entries

They had timers of their own, so at 600 voters they would have sent more messages than the waves. Now a gateway holds them for its next entry, and a relay sends them with its bundle, in the same write.
Among 16 simulated voters, 75% of those messages travelled alone, and now under 10% do. Signatures are checked 64 at a time once the wave has spread, at 31 µs each where batches of 8 took 41.
The price is half a round for a light site: among 100 simulated voters its median update went from 360 ms to 436, in builds that differ in the pace of waves too.

## Not built

- *Each voter codes only the third of the shards that holds its own.* It would save about 6% of a node. But a lying cutter could then have a wrong third sealed, so a rebuild would have to try subsets, and a renewal could not keep its root.
- *A row spreads its entries in two steps of five.* That makes 31 messages a wave in place of 47. But each dead member would lose others' entries too.
- *Half of a row relays, by turns.* It saves a quarter of the messages, and loses the acknowledgments that now ride on them.
- *One Miller loop for both halves of a check, and sixteen values through BLAKE3 at once.* Each saves about 0.5 ms a round, and each means putting a primitive together by hand.
- *Only the newest bundle for a full link.* Its recipient needs each round's entries for that round's view, and would fetch them over the same link.
- *Collecting in two levels.* A collector still takes and sends n datagrams for each sum, which is what grows fastest beyond 600.
