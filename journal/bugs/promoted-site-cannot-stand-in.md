# One voter's lost disk in a promotion kept the fleet down

**Found by** a model tester, and later by the seeded test of roles. Four voters promoted a running follower, and one of them lost its disk just after `submit` had checked it. The new quorum was four of five, and nothing served again. The same fault with `add` healed by itself.

**Cause.** Two rules made the promoted site a second fault. It stayed a guest until a certificate that needed it. And it began on no log, so it had to catch up from a quorum of the others.

**Fix.** H18. A process that has had a scan under an earlier roster knows that no earlier process of its key has voted in the new one, as in H3. So it writes itself a sound log, as `begin` does for a restart.
When a voter dials it from a later roster, it asks the voters as a joining site does, and takes its role on the hand-over or on the word of more than f. `roster.begun` keeps that through a crash. No message or record is new.

**A wrong guess.** To write the log only if there is no certificate yet. The certificate can come first and the disk be lost just after, with the same end.
And a restart that promotes a site first made it a voter by the file alone. With a log from before its demotion, and no `begin`, it found itself demoted again and stayed so. Now `begin` writes `roster.begun`, and until then the site follows as a guest.

**Tests.** `a_follower_that_ran_through_its_promotion_never_counts_among_the_f`, `a_former_voter_that_a_restart_promotes_follows_without_begin`, and the scripts `promoted_site_cannot_stand_in` and `roles_change_under_faults`.

**Cost.** A log from an earlier time as a voter moves to `data/log.before-restart`. A site that is off for its promotion still counts among the f. One that no voter can dial gets its log only with the certificate.
