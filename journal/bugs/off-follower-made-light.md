# A follower that was off while it became a light site never served

**Found by** a model tester.

**How it showed.** It started under its old roster, and its errors blamed the quorum and the ports.

**Cause.** A follower dials only the feed, which closed a light site's connection before it had sent the news of the roster.

**Fix.** A voter's feeder seats a light site that has had a main slot, and sends it only the news. Such a seat is the first to go when the feeder is full.

**Cost.** None.

**Test.** `off_follower_made_light`.
