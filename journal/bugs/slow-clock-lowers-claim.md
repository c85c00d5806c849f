# A clock in 1970 lowered a claim

**Found by** a model tester. With one site silent, an agent that had sold 600 kW restarted with its clock in 1970. Its claim moved into the past, and 1,200 kW were sold.

**Cause.** An agent replaces a claim that is dated too far ahead, so that a thief cannot stop the site for years. It took the time from the low median of all slots, in which
a silent site's old time and its own 1970 both count. Two of four were enough.

**Fix.** There are two parts.

- The fleet's time is the (f+1)th latest. f liars still cannot raise it, and it takes all but f sites to lower it.
- A replaced claim stays in the report, as `shelved`, and counts around its own date. So no clock lowers a claim at all.

The first part passes the tester's script. It does not cover a blackout after which every site boots in 1970: the agents overwrite the times in their slots, all drop their
claims, and sell again once their clocks are set. No rule on clocks can, since a site alone with a claim from the future cannot tell whether the clock was wrong then or is now.

**Tests.** `test_a_boot_in_1970_beside_a_faulty_site_keeps_the_claim` and `test_a_claim_counts_although_every_site_boots_in_1970`.

**Cost.** A misdated claim stops its site a second time, for three periods, when its date comes. A report grows by up to 170 bytes, and agents of 0.2.0 ignore the new field.

**Dropped.** Replacing a claim only while n−f agents are live leaves a robbed site stopped in a fleet that runs few agents, and fails when all are live in 1970.
One shelved claim is too few: a second boot in 1970 shelves a claim that the first one dated.

**Two bugs of the first fix,** from a second model tester. It kept the four claims with the latest dates, so four from a fast clock crowded out a true one. It now keeps the four that were shelved last. And a sale
was lost if a fast clock replaced its claim before the boot in 1970. Shelving only at a step of over two periods failed too, since a third tester took small steps. A claim is now shelved at every step (`test_a_sale_outlasts_clocks_that_were_fast_and_then_slow`).
Four were still [too few](sale-falls-off-the-shelf.md).
