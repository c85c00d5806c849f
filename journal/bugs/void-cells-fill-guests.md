# A liar's void cells filled a guest's memory

**Found by** a model tester, on real processes. One lying voter sent a void cell for every slot, annex and take of 100,000 slots, in 3.6 MB.
A follower that was fed all slots went from 65 MiB to between 156 and 308, where the manual gives 128. A light site that scanned all slots went from 66 to 129, of 96. Release 0.5.0's follower has the bug too.

**Cause.** The room for an unproven view counted only the bytes of values. A void cell takes 4 bytes to send, and hundreds to keep.

**Fix.** A void cell counts as 512 bytes.

- A follower takes 8 MiB of them, or 16,384, between two certificates. It then leaves the upstream, and gives the next twice the room, as for large values.
  They have a count of their own, because the room for values includes a largest entry from every light site. A cell that removes a value is free, because a change of the roster removes every take.
- A scan charges them to its one room. Past that it keeps only their entries, and asks again if those prove the view.

**Tests.** `void_cells_outgrow_their_room_but_removals_do_not`, `void_cells_past_the_room_are_dropped_and_fit_the_room_that_they_prove`. Both fail without the fix.
With it, the tester's script found 68 MiB at the follower, in the one start that met the liar, and up to 73 at the light site, in three.

**Cost.** A true view with over 16,384 new void cells takes a further upstream for each doubling, or a second ask.

## What is left

A liar can send an empty or one-byte value in place of each void cell, and that is still charged only its length. With empty values, the same script still took the follower to 215 and 236 MiB. That was not tried on a light site. The roster's size bounds the memory.
Charging every cell was considered, and not built: a true view among 100,000 has a value and a take for each site, so it would outgrow its room, and a new follower would leave several correct upstreams.
A cure needs a proof for each piece of a view, or a leaner form for unproven cells. `known_issue_tiny_values_take_more_memory_than_their_room` shows the gap.
