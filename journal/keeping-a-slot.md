# Cheaper first writes

**Only the take during a start is in the product.** Keeping a slot (20abf32d) and a copy of the holder's note in the machine's memory (d2d1ce4b) were taken out again, since a model tester broke both within ten minutes, three times of three each:

- A spare that had once signed a take which never landed outranked the keeper's write, so its waiting update replaced a later, acknowledged value. The model had no such take.
- On a restored disk, the machine's note hid a running spare's later value. Its even notes say only what was *seen*.
- A wiped standby got its old rank back from the machine, and stopped the holder at its second start.

The second has an older root. On an intact disk, 0.5.0 lost that value too, in one run: a note moved past a holder that still ran. That [is fixed](bugs/note-hides-spares-value.md).

Each is worse than the two rounds, or the false alarm, that it saved. A next try must rank a kept slot above every take that it has outlived. The rest of this entry describes the design as it was built.

**Problem.** Under [wire version 9](wire-9.md#options-for-takes) a process took its slot again under each roster, and after R11 at each start. That is two more rounds for a first write, at the moments when rounds are slowest. On a thin link each costs a view.

## After a change of the roster

| Option | Result |
|---|---|
| The holder signs a take at once, ahead of any call | Not built. Its take can overtake one that a standby has signed for a call, so an idle process would stop the one that has the clients. And every change would make all sites write at once |
| Takes that last across rosters | Needs a new hand-over, which 0.5.0 would not make |
| **The last writer needs no take** | Chosen. It signs nothing by itself, and no message or record changes |

A process keeps its slot if it has seen a write of its own certified while it held the slot, and no other process's entry since. It then holds the slot for as long as the take's cell is empty, as if it had the roster's lowest take.

- **At most one process keeps a slot.** Of two that have each seen a write certified, the earlier holder's is the lower (R23). Every view of a later roster covers both, so that one sees another's entry.
- **Any take stops it,** and R23's wait holds as before, since it signs and acknowledges only on views with no take.
- **Nobody keeps a slot across a restart of the fleet,** whose view may lack a certified write, or after writing under version 8.

R24 tells folders apart by their takes. So the first odd seq of the roster, which no entry can have, stands for the take of a kept slot: in the folder's note, among peers' cards, and for whoever sees a write with no take.

**Cost.** A copy that runs 0.5.0 does not know that last rule. Say that it starts with an update waiting, and with no note or one of the present roster. Its update may then land after one that the keeper has saved meanwhile, as overlapping updates can. It still erases no grant.

## After a start

| Option | Result |
|---|---|
| A process whose disk has the slot's present take signs a new one ahead of any call | Not built. A copy of the machine's disk has the same note, so a standby would stop its original by starting. After a blackout it would gain nothing, since calls already wait |
| **A voter signs its take from its floor on, while R11 goes on** | Chosen. Only an acknowledgment must wait until the disk says that it votes, and a take acknowledges nothing. Its first value comes in round r+5, as under version 8, and not in r+7 |

A light site, a voter that musters, and a first write long after a start still pay the two rounds.

## The model check

`crates/kernel/tests/model/takes` now fails if two copies keep a slot, or if one does that was not the last to be acknowledged. `kept.rs` adds searches in which a copy takes a kept slot, has lost its own unawares, or meets the change at any step of its take.

Six weakened rules fail there: any process keeps the slot, one keeps it after another's entry, after a write that it has only signed, or across a restart, a kept slot outranks takes, and a write with no take names no holder.
The second passed at first, since the model's copies were light sites, which stop when they are displaced. A copy can now go on, as a voter does.
