# A voter's computing

**Problem.** [A voter computes](where-the-time-goes.md#what-they-did-until-then) for 40 ms a round among 121 voters and 479 followers, and for 30 among 600. That delays acknowledgments, and makes scans queue for a core.

**Result.** The aim was half, and it is **missed**: among 121 a round costs a voter about 8% less, in one run, and among 600 the same. Signatures, pairings, hashing and coding are fixed by wire version 9, and the rest has no peak.

Times are in ms, unless they say µs. Pairs are the median / p99.

## Where it goes

This is `perf` on three fibre machines of the mixed fleet, at 65c19c4a with no link-time optimization. They have AVX2 and no AVX-512. Shares are of a voter's whole process.

| Work, % | 121 and 479 | 600 |
|---|---|---|
| Ed25519 | **25** | **12** |
| The feeder, of which packing was about half | **15** | |
| Pairings and shares | 6 | 8 |
| BLAKE3, and Reed-Solomon | 7 | 8 |
| Unpacking | 3 | 5 |
| The core, the kernel and the driver. No function has 1% | 12 | 14 |
| The allocator and copies | 5 | 5 |
| The operating system, on the two threads for rounds | 7 | 11 |
| The threads for reads, clients and the disk | 20 | 37 |

We had taken pairings for the largest cost among 600. It is the signatures of owners whose vouches a seal lacks (R4), which are those on slow links.

**The least.** These are the libraries' own times, on a machine twice as quick as the fleet's. At its 2.6 GHz, 1 ms is 2.6 million cycles.

| A round needs | Each | 121 and 479 | 600 |
|---|---|---|---|
| Signatures: the row's voters, the followers, and those that the seal lacks | 18 µs | 520, or 9.4 | 200, or 3.6 |
| Two checks of a sum, and two shares | 0.83 and 0.13 | 1.9 | 1.9 |
| 600 values hashed | 4 µs | 2.5 | 2.5 |
| [The wave coded](threads-and-cost.md#doing-less) | | 2.5 | 2.5 |
| In all, and on the fleet | | 16, and 33 | 10, and 21 |

A voter's two threads for rounds took 40 and 30 there. So with free logic, unpacking and system calls they would save a fifth and a third. Half needs fewer or cheaper signatures.

## What was kept

| Change | Its own gain |
|---|---|
| Followers' signatures are checked where a bundle is unpacked | No processor time. In a profile of 49 voters and 380 followers, those checks were 19 of the 26 parts for which the bulk thread held the core's lock |
| The feeder passes on an owner's edits, where it had packed each value again | The feeder took 9.8 ms a second for 11.5, in one cluster of 24 voters and 120 followers with both builds. On the fleet that packing was 8% of a voter |
| No search of the seals for an entry whose signature is good, nor for a base that the snapshot has | By the profile, 1% of a voter. It was 9% of a simulated core among 15,000 light sites |
| The draft for followers is made after the vouch's shard has left for the disk | Not timed. It takes the view's join and hash, about 1 ms by the profile, from before each vouch |

The first three, with [checks ahead of the seal](#checking-ahead-of-the-seal), ran once on the mixed fleet with 121 voters, in turn with the build before them. A voter took 0.352 of a core for 0.367, in 4% more rounds. Acknowledgments on fibre took 225 / 368 for 236 / 394, and scans 37 / 64 in both.
Runs of one build differ by as much: the older had taken 0.394, and 247 / 429, on other machines. Among 600 voters nothing that was kept shows a gain.

**Verdicts are the same as before.** The library, its batches of 64 and its fall-back to single checks have not changed, so `a_batch_accepts_exactly_what_single_checks_accept` still covers the crafted cases. Only `Held` gives a verdict.
A forgery makes its batch three times as dear, and no more. An entry that the pool already has is not checked again, and the weights come from the node's secret.

**Edits are passed on only between the same two digests,** and if they take under a sixth of the value, since a relay can pad them. Our first limit was an eighth. In a cluster with under one round a second it gained nothing, because telemetry's edits take 270 bytes once every field has changed.

## Checking ahead of the seal

This landed and was **taken out.** An owner that two seals in a row have lacked will mostly be missing from the next. So a voter checked those signatures between its vouch and the seal, 32 in a turn. Simulated rows have three seeds of `measure --mixed-fleet`, and give means.

| 600 voters | Until the seal | Until the vote | Until the certificate | Acknowledgments' median |
|---|---|---|---|---|
| Simulated: not ahead | 64 | 37 | 69 | 571 |
| At once | 70 | 22 | 63 | 540 |
| After half a round trip | 68 | 21 | 62 | 533 |
| Real: not ahead | 48 | 26 | 48 | 429 |
| At once | 57 | 15 | 44 | 423 |
| Real, on other machines: not ahead | 47 | 25 | 45 | 416 |
| After half a round trip | 56 | 17 | 46 | 428 |
| After a whole one | 57 | 17 | 46 | 441 |

**The simulator was wrong.** On real machines, in one run each, the checks took from the seal what they gave the vote, and a voter used 3% more processor time. Acknowledgments' p99 was 718 to 860, for 665 and 685.
Our guess is that they hold up the collectors, and the three sites that share the two cores. The commit that took them out blames them for failing `starved_machines_serve_most_of_their_updates_as_a_load_begins`, which was a wrong guess: it failed without them too. On machines with a core for each site they may yet win.

## What was not kept

These are µs for a signature, as the best of 300 tries, in batches of 44. That is one row's followers.

| Library | AVX2 | AVX-512 IFMA | Why not |
|---|---|---|---|
| `ed25519-zebra`, singly: the key parsed each time / once | 34 / 30 | 24 / 20 | A gateway checks only its own four followers so |
| **`ed25519-zebra`, in batches** | **17.8** | 15.8 | In use. It parses each key again, for 3.5 |
| The same, in batches of 4 / 200 / 480 | 22 / 15.5 / 14.4 | 17 / 10.5 / 10.5 | Bundles would have to wait for each other |
| `solana-ed25519` | 15.7 | | It refuses points of small order, which 0.5.0 accepts. It also parses each key again |
| `ed25519-dalek`, with parsed keys | 14.9 | 12.2 | It has no cofactor. A hostile follower could spoil every batch with a signature that is good, and that no one may be blamed for |
| ZIP 215's equation on `curve25519-dalek`, with parsed keys | 12.6 | 11.3 | It would save 7% of a voter, but is a primitive of our own |
| That, with a table for each key | 14.4 | 12.9 | Slower, and 10 KB a key |

- **So keys are still parsed for each batch.** No library offers that together with ZIP 215. `ed25519-simd` builds only for AVX-512, and Commonware's signs a prefix with each message.
- **The IFMA backend** is chosen at run time, but needs a flag for the compiler. The machines that we profiled lack IFMA, and until the library's last minor release that backend gave wrong points for some inputs. A verdict should not depend on a node's processor.
- **One Miller loop for both halves of a check** took 754 µs for 834. It too means putting a primitive together by hand. A sum of keys already costs only its absent signers.
- **Only 2f+1 voters check each follower.** Every quorum has a correct one among them, so the promise would hold, and a third of the checks would go. But f+1 liars could then forge a follower's value, which now takes a quorum of them. Not built.
- **Leaving out repeats.** There are none to speak of: the fleet's time for signatures fits one check for each follower and round.

## Left

**Starved voters fared worse once the checks had moved, and we did not find why.** In `starved_machines_serve_most_of_their_updates_as_a_load_begins`, their median update was in time on six seeds of eight before.
With that one change it was on two of seven, and later on one of eight. That fleet has no followers, so only the entries of voters that are away were checked ahead.
Those are now checked under the lock again, and five seeds of eight are in time. So that case is still marginal.

[Among 100,000 homes](limits-on-600-sites.md#100000-homes) the bulk thread took 60 to 80% of a core. Simulated fleets with 15,000 busy homes, or 10,000 among 98,000 slots, and with slow rounds showed nothing in the core that grows faster than the entries. So that is not traced.
Light sites' signatures are still checked under the lock, 64 in a turn. In those profiles, the simulated gateway's pass over all its seats in each turn cost as much as the whole core.
