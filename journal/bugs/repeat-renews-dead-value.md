# Old bytes that were saved again counted as news

**Found by** a model tester. A home lost power, and totals with an age left its battery out. When its bridge started again, they added the dead battery's 7 kW until the bridge's first own write.

**Cause.** An opening with `keep` saves the slot's value again, and other nodes took any higher seq for a write. A node also saves its value again to answer a late update, and to free a stuck fence.

**Fix.** Such an entry has a flag in its tail. A node that dates values keeps the old date if the flag is set and the value is the one that it last saw. An opening's second entry has the flag only if its first had, since a reader may see only the second. Earlier releases ignore the flag, and the wire version stays.

To let no equal bytes renew a value would have been simpler, but a site whose reading stays the same would then have gone stale. To change only the bridge would have left the node's own repeats.

**Tests.** `repeats::` in `crates/api/tests/api`.

**Cost.** Such an entry has 19 more bytes. A write of the same value that a repeat overtakes in its own round renews nothing. The site's node and the one that adds up both need this release.
