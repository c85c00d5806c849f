# A claim set a slot's value back

**The problem.** A process signs a value, V2, and dies. The next one is asked to reserve before it is given any value, so it signed its claims with the older value that it saw, V1. If the dead process's entry
was certified just before that, scans showed V1, V2 and V1. No acknowledged update and no claim was lost.

We saw this in the design, and wrongly took it to need a liar, since a restart waits four rounds. A model tester did it with one slow cutter. An entry stays good for as many rounds as its roster has had.
The root is that carrying a value is a read and then a write, and a lattice of highest seqs has no compare-and-swap.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| A voter in a pool syncs each value before its entry leaves, and a later process carries that one (`2b0946e1`) | It added a sync to each wave, and failed after a lost or old disk and at light sites. Removed |
| Refuse to reserve until the process has a value | A site that only sells could never sell, and no process can tell that its disk is old |
| Limit an entry's life to a few rounds, and wait that long | An owner on a slow link would never be cut. It is not even safe: a liar that hides a seal can have it renewed for ever (R9) |
| Voters that answer a restart vouch for no earlier entry of that slot | The same hidden seal gets round it, and so does a voter's lost disk |
| Voters vouch for the carried entry or the late one, and never both | They must remember that on disk, and a liar could split them to spoil cuts |
| The join merges the late value into the claim's body | Two views would differ at one seq and weigh the same, so heights would no longer order them |
| A second slot for each site's claims | Slot numbers are dense and public, so sites that join later would shift or skip. Every path that spreads entries would need a second owner |
| Every claim in a lane of its own | An entry with both parts would be in two places. Views would hold each body twice, and the log would write the second whole in every round |
| **An annex, only for entries that have no value** | Chosen |

## The annex

A process signs no value but one that it was given. An entry with claims alone is joined into a second cell of its slot. The view is then a product of the same lattices as before, with more of them,
so the arguments for the chain, for freshness and for salvage hold as they are. A slot's value is that of its highest entry with a value, whatever claims do. Its claims are those of its highest entry of either kind, as they were.

- Spreading and cutting see one owner with rising seqs, and did not change. An entry's digest says where it goes, by a mark of six bytes, so a view can be joined without its bodies.
  That leaves 208 bits of hash for such entries. Any other digest that has the mark by chance gets one bit flipped. A value that an earlier release stored would then not open, at odds of one in 2⁴⁸ each.
- A view lists an annex under a number of its own, so hand-overs, logs and fetches treat it as one more slot.
- The view's hash still has one leaf a slot, whose digest takes in the annex. So a path proves an annex or its absence, and a view with none has the bytes, hash and weight that it has in every release.
- An annex stays once it is written. Dropping it when a value passes it would lower the view's weight.

An entry with a value still carries claims on. So claims that a dead process signed, and that were never acknowledged, can show and then be replaced by the next process. Nobody was granted them, and a give-back
that is undone only counts for more. The search of reservations has both cases (`Step::Surface`).

## What it costs and gains

`scripts/bench/reserve target/release 100 --periods 10` on one 32-core machine, without LTO, three runs each in turn. Times are in ms. The host was short of processors in the second runs, most of all in the first column's.

| All sites ask at once | With the sync, `e2fb37f1` | With annexes, `112e6da6` |
|---|---|---|
| Acknowledgment p50, if all fit | 99, 125, 97 | 91, 97, 92 |
| Acknowledgment p99 | 158, 192, 146 | 137, 145, 137 |
| Reservation p50, if all fit | 103, 105, 87 | 87, 109, 84 |
| Reservation p50, contested | 238, 428, 254 | 237, 226, 234 |
| Reservation p99, contested | 329, 547, 393 | 332, 299, 352 |

[A fleet with no pool](../reservations.md#a-fleet-with-no-pool) is as fast as before. The first build stopped every observer as a twin, since the first observer's number is that of slot 0's annex. A test on real nodes showed it.

## Tests

| Test | Shows |
|---|---|
| `searches::an_owner_loses_its_disk_and_then_claims` | In every order of the two entries on the real kernel, no certificate has an earlier value than a lower one |
| `searches::annexes_outlast_restarts_on_walks`, `annexes_outlast_a_change_on_walks` | Annexes, also void ones and values that come below them, last through shards, crashes, hand-overs and salvages |
| `owners::a_claim_after_a_lost_disk_sets_no_late_value_back` | The tester's case on whole nodes, in the simulator. It replaces a script that needed a firewall, and did not always reach its case |
| `nor_after_a_value_that_was_never_acknowledged` | The checker of histories reports V1, V2, V1. It already did |
