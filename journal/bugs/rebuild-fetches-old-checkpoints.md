# After a restart among 100,000 homes, voters fetched each other's checkpoints

**Found by** a profile of [the fleet with homes](../homes-beside-600.md).

**How it showed.** The first round ended 15 s after all voters had started. By then one had supplied 122 MB, and a sixth of a voter's time had gone into `Rebuild::next`.

**Causes.**

- While a voter rebuilds, its snapshot is that of its last checkpoint, and it asks peers for any higher view. So it fetched their checkpoints, which were minutes old too. Its outline was of its own checkpoint, so each answer listed nearly all 200,000 cells.
- The records name every coded batch since the checkpoint. [The last cure](rebuild-searches-in-every-turn.md) left each with its entries that no later batch had replaced, though most had long been stored whole. Once the newest batches were decoded, each turn looked all of those up.

**Fix.** A voter that rebuilds among over 2,048 slots asks only for views of the last 16 rounds that it had, or later ones. Its records hold all that it needs of earlier ones. Its outline is of what they held by then.
A batch lists only the entries that the records lack. No message has changed.

**Cost.** One more view while it rebuilds, which shares its pages.

**Tests.** `voters_that_all_rebuild_send_each_other_no_entry_that_their_records_have` and `the_search_for_the_next_batch_passes_over_no_entry_that_has_settled`.
