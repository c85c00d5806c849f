# A thousand sites on one machine

**The question for a quiet 32-core machine.** [One machine is full at 600 sites](one-machine-in-0.5.md). Where do its cycles go, among the nodes, the kernel, the client library and the load generator, and how far is that from the least that the job needs?
How many sites fit once the widest gaps are closed?

**Decision.** An update follows its client's last one, and takes no ticket of its own. A follower is not woken for an update that only replaces another. A view's values are unpacked with fewer branches and hashed two at a time.
The load generator has a thread for every four sites. **1,000 sites do not fit,** and the aims for 500 are missed: see [what stands in the way](#what-stands-in-the-way).

All runs have 31 voters, the rest followers, and telemetry. Pairs are scan / acknowledgment p99 at the followers, in ms. The machines were virtual, and some lost a quarter of their time to other tenants, which doubled both waits.
So single changes are judged by processor time, from `perf record -a` and `/proc/PID/task/*/schedstat`, in builds without LTO.

## The roofline

Rounds follow each other as fast as the machine lets them, so it is always full. Work for each call is a fixed charge, and what is left buys rounds. An acknowledgment's p99 is 2.1 to 2.7 rounds, and a scan's is about the time that all followers need for one view.

| For 500 slots of 2 KB | The least | Why | Before | After |
|---|---|---|---|---|
| Hashing a value, µs | 0.3 | BLAKE3 over 16 lanes. One value fills one lane, and takes 3.1 on an idle core | 4.4 | 4.0 |
| Unpacking it | 0.9 | 2 KB read and 2 KB written in cold memory, and 30 edits of 45 cycles | 5.7 | 3.7 |
| A certificate, ms | 0.9 | Two Miller loops and a final exponentiation | 1.6 | 1.4 |
| **A round at a follower,** with its polls, ms | 1.5 | 500 values and a certificate | 11.0 | 7.9 |
| An update at the server and the client, µs | 30 | One request: a write, a read and a wake-up at each end, by estimate | Two requests | One |
| A value's way to the client, µs | 0.8 | Two copies in the kernel, and the generator's hash | About 4 | About 2 |

The voters add about 0.6 core-seconds a round at the least, mostly for 31 × 500 signatures. So a round needs 1.5 core-seconds, and 28 cores could make 18 a second. With 1,000 sites it needs 4, and they could make 7. With one lane for the hash, those are 13 and 4.

## Where the cycles went

Cores at 500 sites, on two machines of one kind. Before is 65c19c4a, which made 2.0 rounds a second. After has the changes below and no others, and made 3.0.

| | Before | After | What it is mostly |
|---|---|---|---|
| Followers: views and polls | 10.3 | 11.2 | Hashing 2.8, unpacking 2.6, pairings 2.0, the allocator 0.6 |
| Followers: HTTP | 6.6 | 4.5 | The kernel 1.2, the HTTP libraries 1.1, copying values 0.4 |
| The client library and the generator | 3.9 | 2.7 | The kernel 0.7, the HTTP libraries 0.6, checking values 0.4 |
| Voters: polls and feeds | 5.0 | 4.8 | 42,000 wake-ups a second |
| Voters: rounds | 2.6 | 3.4 | Signatures |
| Idle | 2.9 | 4.8 | |

No function in the HTTP path reaches a tenth of it. Each of 500 processes wakes with cold caches, so a request costs by how much code it touches. An update makes four system calls at the node. The only large saving there was to make fewer requests.

## What each change gained

| Change | Alone | In the profile |
|---|---|---|
| **An update follows the last one** | One request for two | The HTTP libraries take 1.1 cores for 1.8 at the nodes, and 0.6 for 1.0 at the clients. A server wakes 35 times a second for 54 |
| **A follower lets updates wait,** as a voter does | | Its core wakes 30 times a second for 38, with half as many rounds again |
| **Edits are read a word at a time,** from a list of markers, with no loop for a short number | 2.1 µs for 2.6 after 3 updates, and 3.5 for 4.5 after 10. With decimals, 2.3 for 3.0 | 3.7 µs for 5.7, in part because rounds are shorter |
| **Two values are hashed in turns,** a block of each | 2.5 µs for 3.2. Three or four at a time gave the same | 4.0 for 4.4 |
| **A value's age is kept without reading its end.** The digest says that it is no repeat | | Reading values' ends takes 0.4 µs each for 1.0 |
| **A scan searches each view and batch once,** and not at all a view that its client holds | | Walking the slots takes 0.26 cores for 0.55 |
| A value gets a block of its own size: 2 KiB, for 2.5 | 5.8 µs for 5.9, for all of a value's work | |
| The client copies no value out of its answer while the view stays the same | It copied each twice in any round of over four scans. Not timed | |

The first six together gave 188 / 890 for 238 / 1,341, in one run each on one machine, whose host took 1% and 6% of its time.

### Following a ticket

A ticket must be issued after its update began, or another client's finished update could supersede it. But an old one is as good as new if the node has issued no higher one when the update arrives, and the node can check that.
[We had left this out](values-ahead.md) because a refused update must be ordered against later ones that were not refused.

| Option | Verdict |
|---|---|
| The node remembers the highest step that it took on each ticket | Its memory needs a bound, and then it cannot always tell |
| The client waits for the outcomes of all later updates | Those take a round, and may be unknown |
| An update claims the next ticket's number | If another client takes that number, the update after it still passes |
| **The node takes it only straight after the step before** | Chosen. One refusal then refuses all that follow, so each can be sent again. The node keeps two numbers |

Only an update that begins while the last is under way follows it, so a program that writes in turn is as before. So is one with over 128 under way, and so are the 32 updates after any failure, since lateness must not make work.
**The cost:** updates that begin in the first seconds of a node's hang now end as unknown, where the request for a ticket would have failed with no effect. The Python client still takes a ticket for each.

### The load generator was the limit

From 600 sites up, calls failed while the nodes were well. With 800, voters ended scans in 80 ms that took their clients over a second. The generator's threads were ready to run 90% of the time, and ran a quarter of it:
the scheduler gives a thread one share, whether it serves one site or 25. That is no gain of the product's.

| Sites | A thread for 25 sites | For 4 |
|---|---|---|
| 500, on one machine | 164 / 976, and 3.1 cores | 163 / 931, and 3.5 cores |
| 700, on two machines | A third of the calls failed, and the median scan took 2 s | 499 / 2,590 at all sites, and 5 failed in the warm-up |

## In turn with 0.5.0 and etcd

6332ac65 has these changes and the others for speed, such as [polls through both voters](polls-through-both-voters.md). Both were release builds, each made its own load, and every history passed. The third runs lost 7 to 15% of their time to other tenants, and the rest at most 2%.
The commands were `scripts/bench/local PROGRAM 31 --followers F --threads T --values telemetry --warmup 8 --duration 10`, with a thread for every four sites in both builds, and `compare/scripts/local etcd 500 --warmup 8 --seconds 10`.

| | First | Second | Third | Failed calls, with the warm-ups |
|---|---|---|---|---|
| 500 sites: 0.5.0 | 171 / 953 | 192 / 1,065 | 283 / 1,507 | None |
| **Now** | **110 / 668** | **116 / 752** | **162 / 968** | None |
| etcd | 114 / 54 | 178 / 87 | Failed | Only the third run's p99s were failures |
| With `--hot 0.01`, which etcd's driver lacks: 0.5.0 | 186 / 1,136 | 190 / 1,178 | 310 / 1,753 | 0, 0, 28 |
| Now | 121 / 856 | 125 / 909 | 194 / 1,348 | None |
| 700 sites: 0.5.0 | 495 / 2,200 | 504 / 2,278 | 1,730 / failed | 0, 0, 43,651 |
| **800 sites: now** | 443 / 2,046 | 442 / 1,993 | 550 / 2,944 | 0, 0, 99 in the warm-up |

With 500 sites the waits are **0.57 to 0.64 / 0.64 to 0.71 of 0.5.0's,** and the median scan takes 16 ms for 36 to 39. The aims were half of etcd's scan p99, where we have 0.96 and 0.65, and half of 0.5.0's acknowledgment p99. Both are missed.

The generator's threads alone take 0.5.0 from 600 sites to 700, and the product's changes give the same waits with 800. No size between 800 and 1,000 was tried. 1,000 ran once, with only this entry's changes, and most calls failed.

600 sites were also paused for 4 s, three times. No call failed in the first 3 measured seconds, or from 10 s after the pause on. Nor did any in the third and the seventh second after it, which were the others that we kept.

## What lost

| Tried | Result |
|---|---|
| Hashing 16 values side by side | It would take 0.3 µs for 3.1. BLAKE3's crate can do that only through a hidden function, to which we would have to pass the hash's own flags, and we write no cryptography. Two crates that document such a call were not in our registry |
| Only reading bits by words and listing markers | A fifth for whole numbers, and nothing for decimals until short numbers lost their loops |
| Prefetching the next old value, or touching eight ahead | 5.6 and 5.7 µs for 5.8, and the first needs code for each processor |
| Huge pages at the nodes | 217 / 1,088 for 188 / 890, with 9% lost to other tenants for 1%. A follower took 47 MiB for 35 |
| The allocator keeps free memory for 20 s | 164 / 924 for 163 / 931. At 800 sites it seemed to win, but the page faults were as many |
| `bulk_nice` of 0 or 10, for 5 | 192 / 934 and 184 / 1,097, for 163 / 931 |
| Sending a client edits in place of values | On paper. Unpacking takes longer than loopback's two copies |
| Sending values without copying them into an item | On paper. HTTP/2's writes would then hold about 16 KB each |

**Wrong guesses.** We expected system calls to matter, and page faults from memory that the allocator had given back. Keeping that memory spared at most 6% of a run's faults. But the first large run on a fresh virtual machine was its worst, probably because the host supplies each page at its first touch.

## What stands in the way

- **Each follower hashes every value and checks a pairing in every round.** With 500 sites that is 1.6 core-seconds a round, where an acknowledgment in 490 ms leaves about 3 for everything. With 1,000 it is over 5. The view's hash needs each value's digest, and the feed does not carry those.
- **A machine with quicker rounds only makes more of them.** All followers get a view at once, and take 100 ms together for it. A scan that needs that view can wait as long.
- **With 1,000 sites the calls themselves take over half of the machine,** to judge by the table above. The first update needs three rounds, and those then take more than its 5 s.
