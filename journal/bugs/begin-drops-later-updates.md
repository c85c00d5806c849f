# `roster begin` dropped updates that its own disk held

**Found by** a model tester, on real processes.

**How it showed.** A fleet came back by itself between the salvage and `begin`. `begin` then succeeded at every site, and every update since the salvage was lost.

**Cause.** `restart_record` compared the log's rosters with the restart's, but not its contents.

**Fix.** It joins what the disk holds, also a damaged one, with the restart's file, and refuses if that adds an update, or a seal or shard of one that cannot be decoded. The file now keeps such fragments, so a site that was salvaged can begin.

**Tried.** Comparing only whole values. That misses a large update, of which each disk has one shard.

**Test.** `no_restart_begins_on_a_disk_that_would_add_to_it`, `no_site_begins_a_restart_that_lacks_an_update_on_its_disk`. Four older tests relied on the loss, and now remove the data first.

**Cost.** `begin` reads and decodes the log. A restart from only some of the surviving disks may have to be signed again.
