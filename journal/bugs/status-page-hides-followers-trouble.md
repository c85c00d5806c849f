# The status page hides a follower's trouble

**Found by** a model tester, in Chromium.

| How it showed | Cause |
|---|---|
| A paused follower was "Following", 0 rounds behind, for 153 s and 359 rounds | Its connections stay open for 150 s, and its voters passed on its last word for as long |
| With a dead follower the page was green, and said "Unheard 0". Only a closed table named it | The map and the warnings go by the status, whose `unheard` has only voters |
| A follower's own page said "Unheard 0" with two voters dead | The legend counts every state, even one that only a voter knows |
| A follower's slot was a "Light site" that "Only dials out" | The overview says only whether a slot is light |

**Fix.** A voter passes on a follower's word only while it has heard from it within 5 s. A follower pings every 2 s.

Only a follower's own two voters know of it. So a voter that is asked for its status, its page or its metrics calls the roll: it asks the other voters, with the messages of `status --fleet`, and names each follower that none of them lists. The legend leaves out what only a voter knows, and the overview marks followers.

**Options that were not built.**

| Option | Why not |
|---|---|
| Close a connection after 5 s of silence | It changes the feed, and a follower on a full link would dial again |
| Ask one voter a second, all the time | A turn through 121 voters takes two minutes |
| Run the survey of `status --fleet` for each scrape | It asks a mute voter 57 times in 4 s. With 121 voters scraped every 15 s, a thin one would get 460 questions a second. The roll call asks three times at most, and never a voter that is unheard |

**Cost.** In a fleet with followers, three small messages with each other voter for each scrape, and at most once in 3 s while all answer. `/v1/status`, the page and `/metrics` wait up to 1 s for them. `/readyz` does not.

**What is left.** One lying voter can list a dead follower as heard. If a voter that is heard leaves the roll call unanswered, its result shows only at the next request. A model tester showed that at round trips of 1.1 s (`far_status_misses_dead_follower`).
The same tester found that a voter which is cut off named every follower. One that is not ready now names none (`cut_off_voter_blames_followers`).

**Tests.** `a_frozen_follower_is_unheard_in_the_status_and_the_metrics_until_it_wakes`, and the first four in `tests/web/test_page_followers_and_pools.py`.
