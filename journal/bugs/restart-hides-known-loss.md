# A restart reported a known loss as a possible one

**Found by** a model tester, on real processes.

**How it showed.** One site saved 10,000 bytes, and then another a short value. Three of four disks were lost. The restarted view had the second without the first, and `roster restart` named no slot.

**Cause.** `Salvage::decoded` dropped a seal that had too few shards, though it says which slots it is for.

**Fix.** The summary lists those slots, and `begin` refuses at any site that holds a further shard.

**Tried.** Two ways to a view that could have existed were weighed, and not built. The last whole view would drop acknowledged updates that do survive. A void would call a correct site a liar, and erase its earlier value.

**Test.** `a_restart_names_what_is_left_only_in_fragments_and_drops_none_unseen`.

**Cost.** A pairing for each such seal. If no further disk survives, the view is still a mix.

**Why that stays open.** The earlier value is gone, and the later one is on a surviving disk, which R16 promises to keep. A view either drops the later one, or has it without the earlier.
Writing every value whole at every voter would prevent it, at the wear that R15 exists to avoid. `restart_keeps_effect_without_cause` is expected to fail.
