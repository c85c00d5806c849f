# `begin` failed at a promoted site that can write only to `data/`

**Found by** a model tester. A restart after a disaster promoted such a follower, and needed its vote. `begin` replaced its log and then failed, so the site stayed a follower and the fleet stayed down.

**Cause.** `begin` notes the new role in the node's folder. A running node falls back on `data/` for that note, and the command did not.

**Fix.** The one function that writes the note falls back, for both.

**Cost.** None.

**Test.** `read_only_promoted_site_cannot_begin`.
