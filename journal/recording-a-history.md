# Recording a fleet's history in little space

**Problem.** A minute of the 600-node load is 180,000 scans of 600 slots and 720,000 updates, recorded on 150
machines. Every returned value must be checked, and the recordings must be small enough to collect after each run.
By arithmetic, a 64-bit hash for each slot of each scan is 864 MB. Storing each distinct view once a machine
does not rescue it: at seven views a second that is still 2 MB a machine, because nearly every slot changes between
views and hashes do not compress.

**Options.**

| Option | Verdict |
|---|---|
| One hash a view, which the checker recomputes from the owners' records | Not built. The value at a seq is unknown to its owner's client after a timeout or when a value is signed again, and is never known for a liar. The checker would have to guess, and one wrong slot would spoil the whole view without saying which |
| Each view stored by one machine only, chosen by its hash | Not built. That machine may never have seen the view, or may be the one that dies |
| Values that the reader regenerates from (slot, count) and compares | Not built. A telemetry value depends on all before it, so each reader would replay 600 sites |
| A tag in each value: its hash plus a scrambled count | Chosen |

With the tag, one pass of XXH3 over a value gives back its count if every byte is as it was sent, and an arbitrary number
otherwise. A view is then 600 pairs of small differences. Only values that the run did not make cost a whole hash.

**Measured.**

- 400 synthetic views of 600 slots, every slot changing by a random step in each: 116,393 bytes, or 291 a view, against 4,800 for the hashes alone.
- A real 12 s run at 100 nodes: 517,497 bytes for 30,259 operations, with their timings and 169 views.
- Merging, reporting on and checking 150 recordings with 449,908 operations, most of them failed, and 189 views: 0.4 s.

**Waits are kept whole, not as histograms.** Which nodes died and which seconds matter are often known only after
a run, and a histogram cannot be cut afterwards. The 17 bytes an operation above include them.

**The checker needs no search.** Views must form a chain, so sorting them by their sums of seqs gives each operation a
place, and real time is one sweep. Porcupine, which does search, is the cross-check. On 3,000 damaged histories where
each node's updates follow one another, the two agree on every one. On 12,000 with overlapping, superseded and
failed updates, the checker rejects all that Porcupine does. Porcupine's crate depends on a benchmarking library, so it sits
behind a feature that only tests turn on.
