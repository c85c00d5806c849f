# A restart reported a known loss as a possible one

**Found by** a model tester, on real processes.

**How it showed.** One site saved 10,000 bytes, and then another a short value. Three of four disks were lost. The restarted view had the second without the first, and `roster restart` named no slot.

**Cause.** `Salvage::decoded` dropped a seal that had too few shards, though it says which slots it is for.

**Fix.** The summary lists those slots, and `begin` refuses at any site that holds a further shard.

**Tried.** Two ways to a view that could have existed were weighed, and not built. The last whole view would drop acknowledged updates that do survive. A void would call a correct site a liar, and erase its earlier value.

**Test.** `a_restart_names_what_is_left_only_in_fragments_and_drops_none_unseen`.

**Cost.** A pairing for each such seal. If no further disk survives, the view is still a mix.

**A failed attempt.** A voter that stored a short value whole also stored whole every value of its snapshot that rested on shards. `restart_keeps_effect_without_cause` then held, and kept both updates.
But late owners make small cuts all the time, and each then writes a whole wave. These are the KB a second that the median voter wrote in `stillframe-sim measure`:

| Options | Before | With it |
|---|---|---|
| `--fleet` | 89 | 89 |
| `-n 16 --updates 5 --value-bytes 2000` | 76 | 139 |
| `-n 100 --cellular 10` | 105 | 487 |

The last is 42 GB a day among only 100 sites, where the manual asks for flash rated for 35. Worn cards would cause the very disaster, so it was reverted. That test is still expected to fail.

## A mark in scans

**Fix (H8).** The signed restart lists the slots whose newest value is only in fragments, and scans name them in `lost` until they are written. Both clients have the field, `scan` shows it, `scan --slot` refuses such a slot, and `verify` checks the list.
The list travels as a setting of the roster, which 0.4.0 keeps and ignores, so no message or record changed. The view is as before, so every surviving claim counts.

**Why not a void.** This was read from the code, and not built. A seal signs a hash of its entries, but a fragment keeps only their slots and seqs, which nothing can check until the values are decoded.
So one liar's salvage could erase every slot. A void would also erase an acknowledged value for the sake of one that was only sealed.

**Test.** `scans_mark_a_value_that_a_restart_lost_until_its_slot_is_written`.

**Cost.** A liar's salvage, or an update that was never acknowledged, can have a slot marked until its next value. A proof with marks needs this release's `verify`.

**Left.** The earlier value was still shown, so a program that ignored `lost` saw the mix. It is [now hidden](../failing-closed.md#a-lost-slot). An update of which no salvage has a seal gets no mark.

## What a model tester found in the marks

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bridge that started again showed a withdrawn offer, with no mark | It signed the slot's value again | It inherits nothing from a marked slot, so topics that are not retained are gone until they are sent | `nothing_is_inherited_from_a_slot_that_is_marked_lost` |
| A second restart, with a value between the kept and the lost one, had no mark | Any rise of the slot cleared it | Only a value from after the restart does. So a salvage of a site that has begun keeps the mark even on the true newest value | `a_second_restart_keeps_the_mark_although_a_value_between_turns_up` |
| `verify` refused a true proof from a node of 0.4.0 | It demanded the list | It takes a proof with none, and names the marked slots itself | The test of the marks |
| By reading, the example agent took a value that had gone back for live | It ignored the list | Such a site is `silent` | In `test_agent.py` |
