# Moving a follower lifted its cap

**Found by** a model tester, in plain use.

**How it showed.** After `roster limit --value-bytes 100` and `roster move`, the follower saved 60,000 bytes. The summary showed no cap at any time.

**Cause.** One edit both makes a site a follower and moves one, and it resets the site's limits.

**Fix.** `move`, `label` and `apply` sign the cap again behind it, and summaries show it. We left the edit alone, since the releases would otherwise read one history differently.

**Cost.** None.

**Test.** `a_follower_keeps_its_cap_wherever_it_moves`.
