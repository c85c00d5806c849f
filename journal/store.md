# How the log reaches the disk

## The problem

Every vote waits for a sync. At the full load a node syncs about 15 times a second, and when many nodes share a disk
they all do so at the same moment. With 100 nodes, the disk thread took 8% of all processor time.

## What was tried

The first log (commit d23d574) appended through the page cache. To see what else was on offer, a small C program ran as
600 processes, each writing and syncing 12 KB on the same 66 ms beat, 60 times. The machine had 32 cores and ext4 without a
journal on a virtual disk, and other work was running. Two runs each:

| Way | Sync p50, ms | p99, ms | Processor time a sync, µs |
|---|---|---|---|
| Append | 52, 44 | 112, 153 | 418, 377 |
| `fallocate` | 35, 29 | 72, 59 | 271, 263 |
| Overwrite a recycled file | 31, 21 | 62, 121 | 208, 209 |
| `fallocate` and `O_DIRECT` | 18, 21 | 49, 59 | 208, 222 |
| Recycled and `O_DIRECT` | 22, 11 | 83, 78 | 229, 164 |

Recycling was the expected winner, but the last two rows are within each other's noise. It helps only once two logs have
been filled, or else every block must first be written with zeros, and it doubles the space in use. So the log first used
`fallocate` and `O_DIRECT`. Wear later decided for recycling: see the last section.

With 100 real nodes, each syncing about 60 KB at a time, two alternating runs each on a busy machine: the mean sync went
from 4.6 and 2.3 ms to 2.3 and 1.9 ms, and the disk thread's time a sync from 382 and 308 µs to 244 and 234 µs. An earlier
pair is left out, because the machine's load average passed 400 during the new log's run: its syncs took 190 ms and updates
timed out.

## Telling a torn tail from damage

The two need opposite answers. A torn tail must be dropped quietly, or a blackout would leave no sound disk. Damage must not
be, or the node would forget a vote. They look alike only in the last group.

The first log wrote a 16-byte mark after each sync, for free in the page cache. With direct writes that would be a second
write for every sync. Now the mark is written with its group, and the sectors decide: reserved room reads as zeros, so a torn
group lacks its mark or a whole sector, and a flipped bit leaves both in place. That also catches a flip in the last group after
a power cut, which would have taken the old mark with it. Records are masked, since a value full of zeros would otherwise
look like a missing sector.

That left a synced group that later loses a whole sector. Its bytes are exactly those of a torn one, so only something written
after the sync can tell. Calling every torn tail damage is no way out: nodes sync together, so a blackout tears most logs. A C
program timed a 12 KB direct write and its sync, 1,000 times for each way, interleaved, in two runs:

| After the sync | p50, µs | Processor time, µs |
|---|---|---|
| Nothing | 176, 198 | 71, 86 |
| A receipt in another file, through the page cache | 178, 201 | 74, 90 |
| The same, written directly | 229, 258 | 97, 117 |
| The same, and synced | 292, 325 | 114, 138 |

The first receipt is nearly free, and the log's format stays. It catches any loss except one that comes with a power cut before the
kernel has written the receipt. Syncing it would make every vote wait for two syncs, and would still trust a disk that has just lost
a synced sector to keep another. Such a disk is an old one, and counts among the f.

Groups are not padded. Tiny records padded to 4 KiB would make the log many times larger than the core believes, so the last
block is written again instead, which the page cache did too. `stillframe_disk_bytes_written_total` counts those bytes.

## Wear

All of the above was measured on ext4 without a journal. With one, as mkfs makes it, each of four nodes wrote 1,040 KB/s to the
device for 190 KB/s of records, and the metric said 450. A write into room from `fallocate` changes the file's extents, so every
`fdatasync` committed the journal: 9 KB a sync with four nodes, and 15 KB with sixteen. Writing the last 4 KiB again cost another 4.

Only a write over blocks that have been written before leaves the journal alone. `scripts/bench/wear`, four nodes at the full rates,
about 60 syncs a second, on a busy machine:

| Way | Device, KB/s | Metric, KB/s | Bytes a sync |
|---|---|---|---|
| `fallocate`, 4 KiB blocks | 1,040 | 450 | 16,300 |
| Zeros written ahead, 512-byte blocks | 430 | 405 | 7,000 |
| Over the log before last, 512-byte blocks | 227 | 224 | 3,500 |

Zeros ahead need no change of format, but write everything twice, which alone is over the goal of 300 KB/s. So two files take turns,
and zeros serve only while they grow. That lasts for two checkpoints, or about three minutes at four nodes. Filling both at the first
start was not tried: 600 nodes on one machine would write 15 GB.

An older log does not read as zeros, which is how a torn group was told from a damaged one. Leaving that to the receipt would have
missed a flip in the last group after a power cut. So format 3 begins each sector with eight bytes of the salt, and a sector without
them counts as zeros. The rules for reading are then the same as before.

Flash has pages of 4 KiB or more, so the smaller block spares the chips less than it spares the device's counter. Only fewer syncs do that.

## Small fleets

A wave that is not coded is stored whole, so the fleets that wore their disks most were those just below `tuning.code_from_bytes`. `scripts/bench/wear`, in the 30 s after
150 s of load, on a machine so busy that it made only 12 to 21 rounds a second:

| Nodes | Coded from, bytes | Device, KB/s: the least of four nodes, and the most |
|---|---|---|
| 4 | 24,576 | 183, 333 |
| 11 | 24,576 | 352, 355 |
| 7 | 9,000 | 131, 259 |
| 11 | 9,000 | 154, 218 |
| 16 | 9,000 | 124, 215 |
| 32 | 9,000 | 300, 317 |

So waves are coded from 9,000 bytes, which leaves a fleet of four with one sync a round. It doubles the syncs of a fleet of 5 to 11. The higher figures are probably of nodes whose
files were still growing by zeros, since nodes make their checkpoints at different lengths. No run was long enough to show that.
