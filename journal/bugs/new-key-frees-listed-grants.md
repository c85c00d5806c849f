# A new key freed what the last one had sold

**Found by** a model tester, in the fix for [a thief's claims](thiefs-claims-stop-the-new-key.md). After too early a `--free-from`, 1,200 of 1,000 were granted.

**Cause.** To make room, the new key removed the old one's later periods with no span.

**Fix.** Only periods far ahead go so. Near ones are dropped, the highest first. A thief can thus close near periods, as it can by listing its full rating there.

**Tests.** `a_new_key_that_makes_room_frees_nothing_that_the_last_one_sold`.

**Cost.** The near periods that a thief can close stay unsold.
