# A new writer's first value was dropped, and two agents got one writer

**Found by** a model tester. A program's opening got 200 with `superseded`, and the slot kept its predecessor's older value. Two agents that opened at once were both
acknowledged at one seq, neither was ever refused, and 1,200 kW were sold.

**Cause.** A scanned seq does not name one program. The node took an equal stamp for an overtaken step, and saved two openings in one entry.

**Fix.** Step 0 is an opening, and the node serves one at a time. Once one is saved, it refuses another with that number, and every writer between that number and the new one.
An opening that failed leaves its number to the next. One whose number has later steps is refused, unless the node gave that writer out, since programs may count from 0.

A predecessor that had saved only its opening still had the slot's seq as its writer, so its late step 1 outranked the successor's step 0. The node cannot tell that from one
program counting 0, 1. So an opening is saved twice, and is acknowledged with the first seq: the next program scans a higher one.

A refused agent looks for half a second whether another is writing. If none is, it lost to a request that was given up on, and it opens again.

**Tests.** `of_openings_at_once_one_gets_a_writer`, `an_opening_with_a_number_in_use_is_refused_and_the_next_scan_shows_another`,
`the_next_program_shuts_out_one_that_saved_only_its_opening` and `test_of_two_agents_that_open_at_once_one_is_refused`.

**Cost.** An opening takes as long as two updates, and other stamped updates wait for it. It can get 409 where it got 200.

**Dropped.** An agent that opens again at once after a refusal would take the slot from a live rival, and miss the sale that the rival makes meanwhile.
