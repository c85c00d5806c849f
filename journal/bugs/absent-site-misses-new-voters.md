# A site that was off while all its voters were demoted never found the new ones

**Found by** a model tester. A voter, a follower and a light site were off while `apply` gave the vote to other sites. Six voters of their files ran on as followers at their old addresses, and none of the three served again.

**Cause.** A follower's port served only the feed of its present roster, and no voter dials a guest. So the change removed the only ways to learn of it.

**Fix.** A follower that has been a voter answers whoever dials it as one, with the later changes and their certificate (H7). It speaks the three openings that members already use, so a site of 0.5.0 finds its way too.
It attends to 16 callers at once, each with a key that has been listed, and sends each 32 KiB a second over a long run. `submit` no longer waits 75 s for idle guests after such a demotion.

**Rejected.** To have each follower pass news of the roster down the feed: every change, of up to 1 MiB, would then cross the thinnest links again. To have the absent site ask in a new way: that needs two more clients, and helps no earlier release.

**Test.** `sites_that_were_off_learn_from_followers_where_the_votes_have_gone`.

**Cost.** Such a follower's port does a handshake for two more kinds of caller, within the budget that it had. A voter that became a light site has no port, and shows nobody the way.
