# One lying voter starved every light site

**Found by** a model tester. The liar posed as away at every sponsor, and handed each an old entry of 64 KiB five times a second. Nearly every update at a light site timed out. Another tester found that a low total for light sites stopped the updates of a correct voter that was away.

**Cause.** A sponsor charged each entry the same, and spread it even if it was stale. Its row charged the sponsor by size, from the one share that it had for light sites.

**Fix.** A sponsor drops an entry that can raise no view, and keeps to the very cost that its row charges, with its seats in turn. Voters' entries have a share of their own, which a low total does not shrink.

**Cost.** Among 600 voters a sponsor passes on one entry of 64 KiB in 10 s. Its row dropped any more before.

**Test.** `a_liar_that_poses_as_away_has_nothing_spread_and_starves_no_light_site`, `a_voters_entry_neither_uses_nor_depends_on_the_light_sites_total`
