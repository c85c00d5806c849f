# Of two processes with one key that started almost together, the earlier could stop

**Found by** a test that failed by chance. It was then made to wait until every peer had met the original, which a model reviewer rejected.
The fix for [a copy with a slow clock](copy-stops-original.md) caused it.

**How it showed.** A copy met a peer before the original did. The original saw the copy's card at once, and the copy saw the original's up to a second later.

**Cause.** Each states its age when it first saw the other. Those are two moments, so the later process could state the greater age.

**Fix.** A card also has the start by the wall clock. The clocks decide, unless the ages contradict them: by the clocks one saw the other before that began,
or the two sightings were over a minute apart. Both still compare the same numbers, which only the key can write, so just one stops and no peer has a say.

**Tests.** `the_later_stops_although_it_was_the_older_when_it_saw_the_other` and `clocks_that_the_ages_contradict_do_not_count`.
`a_copy_that_writes_nothing_gives_way_to_the_original` again starts its copy as soon as the fleet is ready.

**Cost.** 16 bytes in a hello.

**Not used.** A peer could say how long it has held a card, but a liar would then choose which process stops.

**Left.** Two that start within a minute, on machines whose clocks differ by more than the gap between the starts, can still be taken in the wrong order.
A message's delay hides that order from any method.
