# A reservation that was given back is granted again

**Found by** a model tester, with a load on a pool that lists five periods.

**How it showed.** A site reserved period 12, gave all of it back, and was then granted periods 13 to 17. A repeat of the first call was granted. Before period 17 it got `given_back`, and 0.4.1 answers `dropped`.

**Cause.** In a pool with no calendar, a grant drops the site's reservations in all but its last 200 periods, or as many as `--periods` says. `drop_places` marks a period as dropped only if the site held something there. So the ids go, and nothing says that they were there.

**Fix.** None: this is open, as `given_back_id_is_forgotten`. The repeat is checked and counted like any new claim, so nothing is oversold. It can keep power unsold, in a period that is usually over.
