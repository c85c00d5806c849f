# A reservation that was given back is granted again

**Found by** a model tester, with a load on a pool that lists five periods.

**How it showed.** A site reserved period 12, gave all of it back, and was then granted periods 13 to 17. A repeat of the first call was granted. Before period 17 it got `given_back`, and 0.4.1 answers `dropped`.

**Cause.** In a pool with no calendar, a grant drops the site's reservations in all but its last 200 periods, or as many as `--periods` says. `drop_places` marks a period as dropped only if the site held something there. So the ids go, and nothing says that they were there.

**Fix.** A period is marked as dropped if it has lost an id, as in 0.4.1.

**Test.** `a_reservation_that_was_given_back_is_not_granted_again_once_its_period_has_left`, and `given_back_id_is_forgotten` on real processes.

**Cost.** The site counts at its full rating in that period, which is 200 behind its sales.
