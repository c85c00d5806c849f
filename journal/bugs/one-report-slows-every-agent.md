# One liar's report slowed every agent

**Found by** a model tester, on real nodes. One report listed 2,800 multiples of 2^61 − 1 as `caught`. Every other agent fell from 20 updates a second to 6, and from 129 sales to 53.

**Cause.** Python hashes those numbers alike, so building their set took 46 ms, several times for each scan and bid.

**Fix.** A slot's number is at most 65,535. Any other makes the report `invalid` at once, and the site counts in full. No other field of a report is hashed.

**Test.** `test_a_report_that_names_no_slots_as_liars_is_invalid` fails without it.

**Cost.** None.
