# Open bugs that have no expected failure

Every open bug should have [a test that is expected to fail](../docs/dev/testing.md#open-bugs). These have none. The first column is short for the bug's row in [the known issues](../docs/limits.md#known-issues), or for the page that is named.

| Bug | Why it has none |
|---|---|
| A restart's `lost` misses an update of which no salvage has a seal ([assumptions](../docs/assumptions.md)) | One try failed. A site that was cut off for that update had the value in its salvage once it had caught up |
| A liar's salvage has a slot marked `lost` (the same page) | It needs a forged salvage. Not tried |
| Under version 8, a full list loses a claim's first amount, or a period that it had set aside ([archive](../docs/archive.md), [reservations](../docs/reservations.md)) | Not tried, and not among the known issues |
| The archive lacks the very view of a sale, or shows a grant as `undecided` after a crash | Each is a race. Not tried |
| An archive believes its node's first roster, and can leave a view out ([archive](../docs/archive.md)). A total has no bounds or age by default ([totals](../docs/totals.md)). A watch can be stale for 10 s | The manual states them as the design, so they are not among the known issues |
| Those that need 0.4.1 or an earlier release: a light site's forged value in a roll, a guest that was off at the switch, a folder or a seller after going back, a thin voter in a roll, a receipt of 0.4.0, an upgrade during a restart, saturated weights | The check of open bugs builds no old release. Only the folder, the thin voter and the receipt have rows |
| 100,000 homes beside 600 sites, their restart, mass admissions, 65,000 slots, 1,200 voters or more | They need a large fleet. `late_homes` has two of their causes |
| Guests' calls that stall with the least caps | Only 23 seeds in 100,000 show it, and any change to the core gives those another course |
| A bare quorum whose round jams on rival cuts | It was last seen before 0.4.0 |
| A follower whose view takes over 5 s, and liars that keep a follower behind, fill the hubs or cost checks | They were only read, and no lie does the last three yet |
| A role's change ends open calls | Its length is a time on real processes, which CI's load would decide |
| The Rust client's unknown outcome for the empty value | It needs a server that closes between a request's head and its end. Not tried |
| The rows marked "seen" or "read" that are not above | Not tried again |
| 600 sites on one machine, whose clients share no scans | It needs a quiet machine of 32 cores |
| What the fixers of bids, roles and the archive left, each marked "read" | They were found by reading, and there was no time to script them |
| A node of 0.5.0 that misses an equal write | Its script needs that release |
| Thin voters among 600 at a load's start or after empty disks, and a follower's memory in a large admission | They have shown only on the mixed fleet |
| The soak's timeouts while 45 nodes pause | It needs an hour near capacity. Not made smaller |
| Overload over HTTP/1.1, homes that stay down on full processors, gateways that all say "busy", and a read-only follower that was off for its promotion | There was no time to script them |
