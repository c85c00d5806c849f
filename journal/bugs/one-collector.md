# With one public site left, lost messages stalled updates

**Found by** a model tester, with 40 real nodes on a busy machine, 13 of the 14 public ones killed. Rounds took up to 8 s.

**How it showed.** The simulator shows it once one small message in twenty is lost. Half of the rounds of operations took over 5 s, against 0.7 s with 13 hidden sites dead.

**Cause.** Collectors are public members, dead or not. When all four seemed absent, a voter added one member, so there was a single collector, and with f down it needed every share.

**Fix.** When fewer than four public members are worth waiting for, voters also send their shares to the first four members that are, hidden or not. The same rounds then took 1.1 to 2.8 s, and one of ten 7.7 s.

**Test.** `hidden_sites_collect_too_when_one_public_site_is_left`.

**Cost.** In that state the relays carry three more copies of each share. Fleets with no hidden member are unchanged.

**A wrong guess.** A node that misses more than f members counts none as absent. Keeping those that it had already missed changed little.

**Other causes** were [lost cuts and shares](lossy-links-with-f-down.md) and [dead sources](dead-public-sites-asked-first.md). With no loss, the operations that begin as the public sites die take 2.4 to 4.3 s, since polls take 2.5 s to miss them. With 66 of 68 dead among 202 they took
6.7 s, and those that began 5 s later 2.9 s. These figures are from before this fix.
