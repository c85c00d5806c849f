# A status that claims only what it knows

Three things that a node told its operator were false on real processes.

## The margin

It was members, less those unheard or shunned, less a quorum. A member with a hung or empty disk answers pings, so 7 of 7 were "heard"
while nothing was served, and 3 proven liars of 10 left "3 more failures".

| Option | Verdict |
|---|---|
| Count the signers of certificates | A certificate stops at a quorum, so the margin would read 0, and with no quorum there is none to read |
| Have the proposer count late votes too | A slow member skips ballots that others have finished, though it would vote if needed. An idle ballot needs no write, so it does not test the disk |
| A member that cannot vote says so | Chosen. It costs nothing while all is well, and works with no quorum. A liar can keep quiet, but a liar can also vote until it matters |

A member tells the peers that it has lately heard, not everyone: after a blackout no one can vote, and all-to-all would open 360,000 connections.
A disk hangs after 3 s, which is inside a request's 5 s, so that the failed request can name the cause. No write probes an idle disk, since that would wear flash for ever.

The test of a hung disk once failed with a margin that looked false. Peers still held a poll's word that the member was starting, which the test took for the hang.
A vote did outweigh that word, but only until a certificate did without the voter, so the vote is now remembered. A member that a certificate overtakes writes nothing, so the test waits for a sync to hang.

Proven liars leave the margin but may still vote. A first version took a negative margin for a lost quorum, which would have refused the very change of
roster that removes them. `Status::is_serving` keeps the two apart.

## Ages

The age was the time since this node saw the slot change: a value that was 3 s old read as 19 ms after a restart. That is a true least age, and is kept as one.
Owners' timestamps would need agreed clocks and honest owners. The times at which rounds arrived say nothing after a pause. A fresh scan does: what it lacks had not taken effect when it began.
The clock is `CLOCK_BOOTTIME`, since `Instant` stands still while a machine is suspended.

## Volatile storage

`statfs` names tmpfs and ramfs, but not an overlay's upper layer. The `upperdir` in `/proc/self/mountinfo` is a path in the namespace that mounted it, which
is gone once an initramfs has changed root. Refusing every overlay would refuse containers on real disks. An overlay does pass on `stat`, and an
empty folder is 40 bytes on tmpfs and 4,096 on ext4, so the node makes one and looks. The tests detach the upper layer to show that this needs no path.
