# A restart lost an acknowledged update that the survivors' disks held

**Found by** a model tester. Scans at two sites showed an update. Both came through a blackout with their disks, and the restarted fleet had the value before.

**Cause.** A certificate is written only with the next vote, so a disk is a round behind, with that round's seals in its lock. A salvage gave only the snapshot, and a restart took one view.

**Fix.** A salvage gives the seals, and the restart's view is the join of all the files. A seal shows that each entry's owner wrote it, so joining one that was never certified only completes an update whose outcome was unknown.
Seals that are dead after the newest certified view, or are of an ended roster, are left out, so a replaced key's entry cannot come back. A hand-over ends a roster for this only if it has all its values: in the first version a liar could strip them, and so hide the others' seals.

If no one file has the whole join, `roster restart` adds the rest to the file that it names. Sites still get one file, and `begin` checks it against the signed hash.

**Tests.** `the_last_vote_is_salvaged_from_each_survivor`, `a_salvage_with_any_bit_changed_is_refused_or_gives_no_other_entry` and `a_restart_keeps_the_last_update_before_a_blackout_from_shards_at_two_sites`.

A later model tester saw a scan go back in a random series of an operator's steps, at a restart that 0.2.0 ran before its upgrade. With nothing but disasters among five sites under load,
0.2.0 lost an update in four runs of four, and 0.3.0 in none of four.

**Cost.** `roster restart` may rewrite one of its inputs, as JSON, with nothing removed. `begin` takes a pairing for each seal.

**Dropped.** Writing each certificate a little later costs a write, and still loses a round under load. Giving `begin` several files would break scripts that copy the one that is named.
