# A round costs what changed

**Problem.** Each round copied, dropped, compared and hashed every slot. A rough port to 100,000 slots spent 37 ms on a round with one change, and takes then doubled the cells.
It also wrote 100 GB a day, held 515 MiB through a change of the roster, and needed 250 changes to admit its homes.

All figures are from `crates/kernel/benches/round.rs`, three runs of 300 rounds in turn on an idle 32-core EPYC. It has one real kernel among 31 voters, stand-in signatures and no disk.
Both sides were [widened](#the-benchmarks-width) to reach 100,000 slots.

| Slots | Changes a round | Flat, median ms | Paged | Flat, peak MiB | Paged | Flat, bytes stored a change | Paged |
|---|---|---|---|---|---|---|---|
| 631 | 600 | 0.81–1.29 | 1.15–1.36 | 14 | 16 | 14 | 14 |
| 1,000 | 1 | 0.37–0.41 | 0.05–0.06 | 14 | 15 | | |
| 1,000 | 350 | 0.68–0.89 | 0.61–0.85 | 14 | 15 | 16 | 16 |
| 10,000 | 1 | 3.9–4.1 | 0.04–0.07 | 29 | 24 | | |
| 10,000 | 350 | 4.8–6.2 | 1.7–2.4 | 32 | 25 | 119 | 35 |
| 100,000 | 1 | 46–50 | 0.05–0.06 | 230–236 | 130 | | |
| 100,000 | 350 | 49–50 | 3.1–4.3 | 223–232 | 130 | 184 | 63 |

In the first row, three other runs of the paged kernel took 0.87 to 0.96. So where every slot changes, pages cost between nothing and 0.4 ms a round, which is at most 0.3% of a core.
The benchmark leaves out the copies of views and values that the core and the server no longer make. We have not timed the main job on real processes.

## Views

| Option | Outcome |
|---|---|
| One list of pages | Not built. A copy's first change would touch 6,250 pointers in each of six tables, and the core joins seals into a copy several times a round |
| **Pages of 16 cells, in books of 64 pages** | **Chosen.** A copy is one pointer. A page that was never written takes nothing, so a guest holds only what it reads. No other sizes were tried |
| Annexes and takes in a sorted list, as before | Under wire version 9 that list is as long as the view, and each first write shifted it |
| A persistent map from a library | Not tried. It would keep a key with each cell, and search where an index will do |
| Carry a list of changes from pass to pass | Not needed. Any two views are compared by their pages' addresses, so the list cannot be stale or lost |
| Keep only the tree's hashes | A changed chunk has 26 slots, and each needs two small hashes for its annex and its take. So the tree keeps its chunks' bytes too |

The same tree gives paths, so the gateway's and the server's caches of it are gone. A checked path is that tree with some subtrees missing, where it used to be a buffer as long as the view.

**Left as they were.** A view's first hash, its encoding, a hand-over and a checkpoint pass over all slots. So do the turns of large values, a total, and a scan of all slots. A guest's server keeps 40 bytes for each slot's age.
The simulator still charges a whole view for each hash. With the true charge, `updates_time_out_at_starved_machines` no longer showed its fault, though nothing had cured it.

**Wrong at first.** A weight of 128 bits made a ballot, and so every queued proof, 8% larger. The test of floods noticed.

## The roster

| Was | Now |
|---|---|
| A vacant member of 256 bytes in each guest's slot, and maps of guests and keys, all copied for each change | Shared pages. A change copies the pages that it writes |
| A map for each site's labels, in the roster and again in its change: about 1,600 bytes | A table's text, which both share |
| A replay passed over all guests, and the whole history, for each change | Guests are counted once. A test replays 16,383 changes of 16,384 slots |
| 64 KiB a change: 400 sites with labels, or 6,500 ratings | 1 MiB under wire version 9: 10,000 sites with 39 characters of labels each |

A start still reads every change and checks its signature. A saved roster would spare that, but the node would have to trust it, and must hold the history anyway.

A large change travels whole in each bid and decision, as a small one does. Sending its digest and fetching it once would be better on slow links, but notes about rosters may never change. The limit is 1 MiB because every message already has that room.
Only the reminders that it has been chosen are slowed. We have not measured such a change among hundreds of voters, or on thin links.

**On real processes.** Seven voters and a light site of a debug build ran on one busy machine, with their folders in memory. 16,000 sites with three labels each took two changes, and none of them wrote. These are two runs.

| | |
|---|---|
| `roster admit`, which checks each key's file | 16 and 23 s |
| `roster submit` | 1.0 and 2.3 s |
| The slowest update at a voter meanwhile | 0.24 and 0.48 s. On a far busier machine, an earlier build took 1.3 |
| A voter's memory: before, at its peak, and after a restart | 34, 86 and 58 MiB |
| The light site's | 30, 50 and 38 MiB |

So a home would be well over 48 MiB among 100,000. Each node still formats its whole `roster.toml` at every change, and a voter's first vote waits for that. Appending the change would spare it.
The light site waited over 4 s for an update after a later change, since all light sites' shared gap had grown to 5.5 s.

## Wear

A checkpoint already waited until the log had twice its size. But that size left out the roster, which at 100,000 slots should be a third of it.
The rest is the values themselves, each written once with a digest of 32 bytes when it has rested on shards for 16 rounds.

| Option | Outcome |
|---|---|
| **Pack those values together, without digests** | **Chosen,** under wire version 9. See the table's last columns. Over 3,000 rounds, with checkpoints, it is 84 bytes a change: 25 GB a day at 3,500 a second. That is for telemetry, and random values lose only their digests |
| Rarer checkpoints | A start reads the whole log into memory, and at 100,000 slots that is already up to five times a checkpoint of about 37 MB |
| Leave values on shards until they are replaced | It would save most of the rest. But a blackout would have to decode hundreds of batches, and a disaster could lose a minute where it loses 16 rounds |

These count records, not the blocks that the device writes for them.

## The benchmark's width

Ids are [wide now](wide-ids.md). Before that, the figures for 100,000 slots took this patch. In `crates/kernel`, make `NodeId` a `u32` and `SLOTS_MAX` 131,072. Replace `usize::from(` by a function that takes any integer, and `.into()` by `as usize` where the compiler asks. That changes every encoding, so it serves only to measure. [wide-ids](wide-ids.md) has the real way.
