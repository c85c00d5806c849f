# Old bytes that were saved again counted as news

**Found by** a model tester. A home lost power, and totals with an age left its battery out. When its bridge started again, they added the dead battery's 7 kW until the bridge's first own write.

**Cause.** An opening with `keep` saves the slot's value again, and other nodes took any higher seq for a write. A node also saves its value again to answer a late update, and to free a stuck fence.

**Fix.** Such an entry has a flag in its tail. A node that dates values keeps the old date if the flag is set and the value is the one that it last saw. An opening's second entry has the flag only if its first had, since a reader may see only the second. Earlier releases read such an entry as any other, so the wire version stays.

To let no equal bytes renew a value would have been simpler, but a site whose reading stays the same would then have gone stale. To change only the bridge would have left the node's own repeats.

**Tests.** `repeats::` in `crates/api/tests/api`.

**Cost.** Such an entry has 19 more bytes. The site's node and the one that adds up both need this release. A node of 0.5.0 takes any change of a tail beside an equal value for a reservation, so it misses each write of the same value that follows a repeat, and can call that value stale too early. A model tester found that.

**A regression.** The same tester had a late update follow each write of a steady reading. A light site skips rounds, so it saw only repeats, and called the live value stale in 30 of 30 totals. The flag did not say which write was repeated.

The write's seq has no place: earlier releases take every further byte of a body for its value or its claims. So the five spare bits of the flags hold the write's number, which a process counts from 1 to 31 and round again. Two repeats with different numbers prove a write between them. An opening that keeps a value has 0, which proves nothing. Test: `a_reader_that_sees_only_repeats_learns_of_the_writes_between_them`.

**Still open.** A write is a bare value, and has no number. So a reader that last saw a write or an opening, and next sees only the repeat of a later write of the same bytes, keeps the old date until the write after that. To guess would let a dead value count. `repeat_hides_one_write` shows it.
