# A guest whose disk hung stopped selling

**Found by** a model tester. 0.5.0 does not have it.

**How it showed.** Once a list was full of old ids, every bid and give-back timed out while the disk was frozen. `GET /v1/bids` gave no answer in 70 s, whatever its timeout.

**Cause.** The clerk waited with no bound for [the file of those ids](full-list-forgets-ids.md), and the list of bids for the clerk.

**Fix.** The clerk waits a second for the file, and not at all while that write is under way. Later ids wait behind it, up to as many as are kept. The list of bids keeps its call's deadline.

At first only the next call wrote those later ids, so a site that then idled lost them at its stop. A second model tester found that. The end of a write now wakes the clerk.

**Tests.** `hung_disk_stops_selling`, `slow_disk_forgets_given_back_ids`.

**Cost.** A site whose disk takes over a second can forget the last of those ids in a crash, and lacks the earlier ones until it has read them.
