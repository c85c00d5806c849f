# A restart passed over demoted sites' logs, and could not begin at a promoted site

**Found by** a model tester. Three of seven voters became followers, and the other four lost their disks. `salvage` and `begin` refused at the three, so the restart lost updates that intact logs held.
In another run, a restart carried out two promotions. `begin` refused at both sites, and the fleet stayed down.

**Cause.** The tools asked for the site's role, by the rules for a fleet that serves. A guest stayed one until a certificate proved its promotion, but a restart has none before its voters have begun.

**Fix.** A restart in the file takes a vote away as a certificate does, and `begin` gives one (H17). A guest's salvage has its old log, and the newest whole view that it holds. `begin` checks the log of a site that has no vote in the restart, a retired one too.
The salvage first timed out: a follower with no upstream has no poll, and put its status off for as long as it waited for one. The first request now bounds that wait.
A model tester then found that a site which the restart retires could not start for the salvage that `begin` asked of it. It now keeps its old role until `begin` has passed there.

**Tests.** `a_site_that_a_restart_retires_gives_a_salvage_until_it_has_run_begin`, `a_demoted_sites_log_is_salvaged_and_no_restart_begins_without_it`, `a_fleet_restarts_from_a_running_follower_which_the_restart_promotes`.

**Cost.** None while the fleet serves, since the log is read only for a salvage. A follower that is fed only the main slots (F2) gives just its log: a salvage has no form for a part of a view.
