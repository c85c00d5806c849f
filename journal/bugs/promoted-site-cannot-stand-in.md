# One voter's lost disk in a promotion kept the fleet down

**Found by** a model tester, and later by the seeded test of roles. Four voters promoted a running follower, and one of them lost its disk just after `submit` had checked it. The new quorum was four of five, and nothing served again. The same fault with `add` healed by itself.

**Cause.** Two rules made the promoted site a second fault. It stayed a guest until a certificate that needed it. And it began on no log, so it had to catch up from a quorum of the others.

**Fix.** H18. A process that has had a scan under an earlier roster knows that no earlier process of its key has voted in the new one, as in H3. So it writes itself a sound log, as `begin` does for a restart.
When a voter dials it from a later roster, it asks the voters as a joining site does, and takes its role on the hand-over or on the word of more than f. `roster.begun` keeps that through a crash. No message or record is new.

**A wrong guess.** To write the log only if there is no certificate yet. The certificate can come first and the disk be lost just after, with the same end.
And a restart that promotes a site first made it a voter by the file alone. With a log from before its demotion, and no `begin`, it found itself demoted again and stayed so. Now `begin` writes `roster.begun`, and until then the site follows as a guest.

**Tests.** `a_follower_that_ran_through_its_promotion_never_counts_among_the_f`, `a_former_voter_that_a_restart_promotes_follows_without_begin`, and the scripts `promoted_site_cannot_stand_in` and `roles_change_under_faults`.

**Cost.** A log from an earlier time as a voter moves to `data/log.before-restart`.

## The same, by four other roads

**Found by** a model tester, who repeated the fault with a follower behind NAT, one that had been a light site and so had no port, and one that could write only to `data/`. Each left the fleet down for good. A site that was off for its promotion was known to.

| Site | Cause | Fix |
|---|---|---|
| No voter can dial it | Only a voter's call told it of the change. A feeder showed no roster that had no certificate | A feeder sends the changes alone to a follower that they promote, which then asks the voters as before. Release 0.5.0 ignores them until the certificate comes |
| It writes only to `data/` | The roster file and `roster.begun` were tried once, in the folder | Both go to `data/` then, and are read beside the folder's. Every failed write is tried again |
| It was off, or started again | Only its process knew that it had not voted | A follower notes that in `data/unvoted`. A voter's start trades the note for the log, before anything else |
| It missed several changes | It took only the very next roster | It takes any later one that has begun, unless a restart lies between |

The note is as good as a log with no vote, so it needs the same guards. It names its own file's time of creation, which no copy has. It is void once `secret.used`, the key's date or the machine's memory shows a run under the new roster. A site that has none of those to write to keeps no note. An old disk that passes all this counts among the f, as a voter's does.

**A wrong guess.** That a hidden follower already got the change on its feed, and only had to act on it. The script stayed down.

**Tests.** `a_follower_that_was_off_for_its_promotion_never_counts_among_the_f`, `a_promoted_site_gets_no_second_empty_log_from_an_old_note`, and the scripts `hidden_follower_cannot_stand_in`, `former_light_site_cannot_stand_in` and `read_only_follower_cannot_stand_in`.

**Cost.** A follower writes one small file for each roster. A site that no voter can dial needs one of its two voters to run this release.
