# Each liar that offered a hand-over and stayed silent cost a late node a second

A model tester found it. It was left open by [the fix for outages](hand-over-waits-outlast-an-outage.md).

**How it showed.** With f silent liars and three correct members offering, the fetch took 8.4 s among 40 and 29.6 s among 100, in the simulator.

**Cause.** Every chunk's peer was picked at random among all that had offered. So the liars were tried one at a time, and again after each chunk that a correct member had delivered.

**Fix.** Once any peer has failed, every peer that has offered is asked for a receipt, twice a second until it gives one. Those that have given a receipt or an answer since they were last asked for a chunk come first.
A peer that delivers within the shortest wait is asked for the next chunk too, so a liar keeps that place only by delivering fast. Chunks are still asked of one more peer at a time.

Seconds for the fetch, before and after, one simulated run each, with one, three or all correct members offering:

| Members | Liars | One | Three | All |
|---|---|---|---|---|
| 25 | silent | 4.4, 1.0 | 4.4, 1.0 | 1.5, 0.3 |
| 40 | silent | 10.4, 1.0 | 8.4, 1.0 | 1.0, 1.0 |
| 100 | silent | 30.5, 1.1 | 29.6, 1.1 | 4.6, 0.4 |
| 25 | give a receipt first | 4.4, 4.4 | 4.4, 1.5 | 1.5, 4.4 |
| 40 | give a receipt first | 10.4, 9.4 | 8.4, 4.4 | 1.0, 1.0 |
| 100 | give a receipt first | 30.5, 28.5 | 29.6, 11.5 | 4.6, 1.1 |

**Tests.** `silent_liars_that_offer_a_hand_over_hardly_hold_it_up`. A first version stayed for good with a liar that answered at once with a wrong view and offered again:
`a_liar_that_answers_at_once_with_nothing_and_offers_again_is_not_stayed_with`.

**Cost.** After a failure, a receipt from each peer that has offered. The thin links of `hand_overs.rs` take as long as before. Liars that give receipts unasked come first until the correct members' receipts arrive, half a second or so into the fetch.

**Liars that answer receipts.** One that gave a receipt and fell silent once it was asked for a chunk still cost up to a second. To the node it looks like a thin link, and the least that a request brings is a whole value.
But requests for different values waste nothing of a thin link. So at each late answer the peers that are asked now double, as long as each can begin with another slot. Beyond that they grow by a quarter.
`liars_that_return_a_tracer_and_withhold_a_hand_over_hardly_hold_it_up` then holds its 5 s, and the thin links their limits. Receipts have become [tracers](../tracers-both-ways.md).

**The last value.** If only one was lacking, and one of 34 offers was honest, the fetch still took a dozen waits: 2.2 to 3.2 s among 100 simulated members on a near network, whose waits are the shortest.
The peers that are asked now always double, and it takes 1.0 to 1.3 s (`liars_that_withhold_the_last_value_of_a_hand_over_hardly_hold_it_up`).
Growing by a quarter had saved the thin links nothing, since all peers are asked before the first answer brings the view: 25 members at 256 kbit/s took 79 s, and now 69. A link that serves its connections in turn may carry more copies of the last value.
