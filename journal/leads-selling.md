# Leads on reservations, and on guests' answers

Model testers noted these, mostly from the code.

| Lead | Outcome |
|---|---|
| Far rivals are all refused | [Fixed](bugs/slow-rivals-are-all-refused.md) |
| A thief's claims of 8,192 bytes abort the new key | Fixed: `a_new_key_gives_back_a_claim_that_a_thief_has_padded_to_the_limit` |
| A grant that drops several periods at once passes the size | Fixed: `claims_stay_within_their_size_when_fewer_periods_are_listed` |
| A period with 512 ids holds up other calls | [Fixed](bugs/full-period-blocks-site.md) |
| Joined spans cover unclaimed periods | True, and in the manual. [Refused bids no longer cause it](bugs/refused-burst-drops-periods.md) |
| A receipt counts a proven liar for more than the node does | Fixed: `a_proven_liar_counts_for_no_less_than_in_a_receipt` |
| A give-back outside the pool gets `rating` | It gets `unknown_claim`: `test_the_operator_makes_and_changes_pools` |
| Reservations at a voter on a thin link | Held. At 600 kbit/s, 16 of 16 were answered within 2.7 s |
| Reservations with lying gateways | Held. With two such voters of seven, eight light sites made 200 rival bids. All were answered, and at most 900 of 1,000 were granted |
| A refused bid merges claims without ids | True. [Fixed](bugs/refused-burst-drops-periods.md) |
| A site that is never idle never clears its shelf | True. [Fixed](bugs/refused-burst-drops-periods.md) |
| `Owner::confirm` lets an own entry pass for a twin's | `acknowledge` now raises `certified_seq`. Four light sites saved 2,764 updates and gave up 729, with changing slots and reordered packets, and none stopped. That run was not shown to reach the case |
| `update-then-scan` names a slot that its view lacks | Held at a voter and a light site that had missed the change. Each listed the new slot |
| No load was run with reordering | Held. With a fifth of the peers' packets queueing for 1 Mbit/s, there was no flaw in 6,332 bids, 1,775 grants and 400 receipts, under 22 faults |
| A view that was just sent is forgotten | [Fixed](bugs/since-forgets-view-just-sent.md) |
| A guest finds every gateway false after a set-back | [True](bugs/guest-stalls-after-a-set-back.md) |
| A wait for the roster comes before the timeout | Fixed: `a_wait_for_the_roster_counts_against_the_timeout` |
