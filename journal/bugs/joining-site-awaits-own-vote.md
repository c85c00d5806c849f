# A joining site waited for a certificate that needed its vote

**Found by** a model tester, on real processes.

**How it showed.** One of four founders died while a fifth site was added, or one of a pair got a new key. The fleet stayed down, though a quorum ran.

**Cause.** The site started only on a certificate of its roster, and gateways showed no roster that lacked one.

**Fix.** A gateway shows its roster to a voter of that roster at once. The site starts on a certificate, or once over f voters show the same roster. Its file then has no proof, like one that was copied by hand, so the kernel still decides when it votes.

**Test.** `a_site_joins_a_roster_that_has_no_certificate_without_it`.

**Cost.** None. Voters of 0.4.0 do not show such a roster.

## With too few witnesses

A second model tester showed it again. The site counted the voters of its own file, and could not dial hidden ones, nor count those with new keys.

A gateway now shows the hand-over on which it entered the roster. A quorum has signed that, so one voter is enough. `joiner_with_one_public_witness` tests it.
