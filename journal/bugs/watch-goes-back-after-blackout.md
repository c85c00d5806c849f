# After a blackout a watch showed older values than before

**Found by** a model tester. All four nodes were killed, one started, and a display that connected again saw a view without the last acknowledged updates.

**Cause.** Watches were given every view that the node held, also those from its own disk, which is a round behind or more.

**Fix.** Watches and the overview get a view only once it is past the round that R11 found fresh, so that it covers all that an earlier process can have shown.

**Test.** `a_watch_after_a_blackout_begins_no_lower_than_before`.

**Cost.** A node that has had no quorum since it started shows no values, on its status page either. `roster salvage` still gives them.
