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
