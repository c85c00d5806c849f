# Reservations: the claim-then-scan rule, once, in the node

**The problem.** The user's purpose is that no megawatt is sold twice, and we left that to an example agent. It kept its claims in the slot's value, dated them by clocks, and ended its doubts by elapsed time.
It oversold in the ten ways that the last table lists, and each fix added a timer or a list that the next tester got round. A model that tried the product as a new user oversold 7 periods of 60 with its first dispatcher.
`81fc412` is the last commit with that agent.

[The specification](../docs/dev/spec.md#reservations) has the rule. This entry has the choices. Options with no figure were ruled out by argument, and not built.

## Where claims live

| Option | Verdict |
|---|---|
| In the value, merged by the HTTP server | The server would need a scan before its first update, in every fleet, to learn whether there are claims to carry |
| A second slot for each site | It doubles the view, and changes every certificate and saved proof |
| A new field in entries | It changes every record and message that holds an entry |
| **A tail after the value, which the owner carries on** | Chosen. Rounds, shards, hand-overs and salvage move the same bytes as before. A slot with no claims has the same bytes and digest as in every release |

A body with a tail has the digest of (the value's hash, the tail), so that a receipt needs no values. Our first design stopped there, and let a site hide a rival: nothing showed that a digest was not a bare value's.
Such digests now begin with two fixed bytes. One bare value in 65,536 does too, and a receipt then holds that value whole.

## Rivals

| Option | Verdict |
|---|---|
| Both withdraw, and wait a random time | The old agent's way. In the trial above, 34 periods of 60 went unsold |
| The first in a fixed order wins at once | Unsafe. A later one may have been granted on an earlier view |
| Losers withdraw, and are refused at once | The winner may lose in its turn to a claim that surfaces later, and the refused amount would then have fitted |
| **Losers step back, keep their place, and are refused once the winners are marked** | Chosen. It takes three waves, or four if the calls fall on both sides of one |

We first took a claim for a dead site's after 32 rounds (`5266c14`). But calls that wait make rounds as fast as the fleet can, so a slow site could look dead within one of its own acknowledgments.
`rivals_wait_for_a_slow_one_however_many_rounds_go_by` is that case. Patience is now a share of the caller's timeout. It costs 2 s for a call that does not fit beside a dead site's undecided claim.

## Bounded lists

A single floor, below which a site counts in full, is the simplest bound. But a hundred periods from a clock that counts milliseconds would lift it for good. So periods leave in the order in which they came, into at most 16 spans.
Which gap to close took two tries. We first spared every gap that held a listed period. After 300 hashes given as periods, the present was the only gap with none, and it closed in 121 of a model tester's 200 seeds. The ratio of a gap's ends now comes first.

A give-back names what stays, and not what goes: a repeat of "give back 100" would free sold power. A claim that a dead process left undecided may have been granted, so no later process withdraws it.
That keeps power unsold after a crash in mid-call, until the caller repeats the call or gives it back.

## Doubts

Elapsed time ended the old agent's doubts, on the assumption that the grid takes bids only two periods ahead. The node cannot know that, so only the operator's word ends one.
A word that comes with a change is about that change alone. Otherwise raising a limit "from period 0" would erase a disaster's doubt.

Claims that a slot lists count even against that word. We first capped them at a lowered rating, so that a liar could keep back no more than its present one. A model tester named too early a period, and 1,500 of 1,000 were granted.
An operator's slip is likelier than a liar whose rating was lowered, and costs more. So a liar can keep back the highest rating that it has had, in the periods that it lists.

We looked again for a cap that is safe, and found none that a view alone can decide. An honest site that sold before the change, under a period that was named too early, and a liar that claims after it, sign the same bytes.

| Option | Verdict |
|---|---|
| The earlier rating only for entries that were signed under an earlier roster | An honest site signs its claims again with its next update |
| The earlier rating only within `periods` of the named period | It covers a slip of a few periods, but not one of units, such as 0 for 2,000,000, which is the likelier |
| Each node caps a site at what it listed in the first view that the node had after the change | It is safe. But receipts would need that view too, rivals would plan differently, and a restart would forget it |

## Bugs of the first version

A model tester found these on real nodes within minutes. `9753a72` mends them.

| Bug | Cause | Fix |
|---|---|---|
| 1,600 of 1,000 granted | A site on an old image served an ended roster, read its claims there, met the fleet, and signed them over what it had been granted since. We had assumed that a process reads its slot once | Claims are signed only under the roster that they were read under. The first call after a change takes one more acknowledgment |
| A lone writer's updates were `superseded` | The owner took a write of claims for a newer update | It counts only values |

The search had missed the first, because its store had no ended roster that still served. It has one now.

A third, a claim that set a late value back, has [its own entry](bugs/claim-sets-value-back.md).

## Waits

`scripts/bench/reserve target/release 100 --periods 15`, at `6b1dd97`, on one 32-core machine. Every site lists 100 earlier periods. Times are in ms, as the range of three runs.

| Case | p50 | p99 | Acknowledgment p50 | Acknowledgment p99 |
|---|---|---|---|---|
| **20 updates of 2 KB a second at each site** | | | | |
| One site asks | 73 to 96 | 114 to 127 | 87 to 93 | 130 to 166 |
| All ask, and all fit | 99 to 113 | 136 to 149 | 96 to 103 | 134 to 146 |
| All ask for 2.5 times the limit | 311 to 331 | 403 to 447 | 92 to 101 | 128 to 141 |
| **No updates** | | | | |
| One site asks | 28 to 32 | 52 to 57 | | |
| All ask, and all fit | 58 to 61 | 96 to 100 | | |
| All ask for 2.5 times the limit | 146 to 161 | 220 to 332 | | |
| One call after another | 34 | 95 to 104 | 32 to 33 | 37 to 40 |

No refused amount would have fitted. Rows of one site have only 15 calls a run. The last row's tail is probably the write that marks a grant, when it leaves just before the next call.
A receipt was 200 KB, since it holds all 100 periods of every site. A hash tree over periods would shrink it, but every voter would have to build one for every entry of every wave.

With claims that are only asked for left out of the count, `test_market.py` sold 1,101 of 900 in its third period.

## A fleet with no pool

`scripts/bench/local` at 100 nodes and the full load, on one idle 32-core machine, without LTO. Each pair ran in turn, three times. These two commits are all that reservations added to the path of values.

| | Before `9ac0611d`, tails | After | Before `112e6da6`, annexes | After |
|---|---|---|---|---|
| Median CPU of a node, cores | 0.219, 0.219, 0.220 | 0.219, 0.220, 0.219 | 0.179, 0.186, 0.179 | 0.179, 0.185, 0.180 |
| Rounds in 12 s | 187, 193, 195 | 193, 196, 200 | | |
| Acknowledgment p99, ms | | | 130, 140, 131 | 130, 143, 131 |
| Scan p99, ms | | | 12.2, 13.5, 12.5 | 12.2, 17.0, 13.8 |

The host was short of processors in the second runs of the last two columns.

## The old ways of overselling

Tests are in `python/tests/test_oversales.py`, unless they say otherwise.

| Way | Test |
|---|---|
| A scan taken for a lock | `test_of_two_sites_that_see_the_same_room_one_gets_it` |
| Telemetry, an MQTT pipe, [a takeover](bugs/takeover-undoes-sale.md) or [a second agent](bugs/writers-shared.md) erases a claim | `test_no_update_and_no_takeover_erases_a_claim`, and `test_two_agents_at_each_node_share_its_rating` in `test_dispatcher_faults.py` |
| [A late update](bugs/late-update-undoes-newer.md), also [after a restart](bugs/stamps-forgotten.md) | `test_telemetry_after_a_restart_carries_the_claims`, and `test_a_slot_never_falls_below_its_sales` in `test_order.py` |
| [A stray agent's late opening](bugs/abandoned-opening.md) | `test_no_update_and_no_takeover_erases_a_claim` |
| [A program that missed a disaster](bugs/agent-stops-with-no-successor.md) writes its old claims | The same for an agent, and the search's `a_process_that_served_an_ended_roster_erases_no_later_claim` for a node |
| [A clock in 1970](bugs/slow-clock-lowers-claim.md) | `test_no_wrong_clock_frees_a_sale_or_stops_a_site` |
| [A liar or a blackout empties the shelf](bugs/sale-falls-off-the-shelf.md) | The same, and the search's `refusals_push_no_period_out`. No other site can move a claim now |
| [A new key clears a thief's mark](bugs/new-key-frees-sold-power.md) | `test_a_new_key_frees_nothing_that_a_thief_hid` |
| [Too few saw the mark](bugs/thiefs-claim-outlives-its-mark.md) | The same: there is no mark, and every node restarts |
| [The new key signs the thief's claim](bugs/new-key-signs-thiefs-claim.md) | The same |
| [A retirement](bugs/retired-site-frees-sold-power.md) | `test_a_retirement_frees_nothing_that_was_sold`, and the search's `a_retired_site_counts_for_what_it_may_have_sold` for a void or garbled slot |
| [A disaster](bugs/disaster-frees-sold-power.md) | `test_a_disaster_frees_nothing_that_it_may_have_lost` |

**Limit.** A thief who is not yet caught can give back a sold claim, as its owner could. No rule can tell the two apart.

## Waits

`scripts/bench/reserve target/release 100 --periods 15`, at `6b1dd97`, on one 32-core machine. Every site lists 100 earlier periods. Times are in ms, as the range of three runs.

| Case | p50 | p99 | Acknowledgment p50 | Acknowledgment p99 |
|---|---|---|---|---|
| **20 updates of 2 KB a second at each site** | | | | |
| One site asks | 73 to 96 | 114 to 127 | 87 to 93 | 130 to 166 |
| All ask, and all fit | 99 to 113 | 136 to 149 | 96 to 103 | 134 to 146 |
| All ask for 2.5 times the limit | 311 to 331 | 403 to 447 | 92 to 101 | 128 to 141 |
| **No updates** | | | | |
| One site asks | 28 to 32 | 52 to 57 | | |
| All ask, and all fit | 58 to 61 | 96 to 100 | | |
| All ask for 2.5 times the limit | 146 to 161 | 220 to 332 | | |
| One call after another | 34 | 95 to 104 | 32 to 33 | 37 to 40 |

No refused amount would have fitted. Rows of one site have only 15 calls a run. The last row's tail is probably the write that marks a grant, when it leaves just before the next call.
A receipt was 200 KB, since it holds all 100 periods of every site. A hash tree over periods would shrink it, but every voter would have to build one for every entry of every wave.

With claims that are only asked for left out of the count, `test_market.py` sold 1,101 of 900 in its third period.

## A fleet with no pool

`scripts/bench/local` at 100 nodes and the full load, on one idle 32-core machine, without LTO. Each pair ran in turn, three times. These two commits are all that reservations added to the path of values.

| | Before `9ac0611d`, tails | After | Before `112e6da6`, annexes | After |
|---|---|---|---|---|
| Median CPU of a node, cores | 0.219, 0.219, 0.220 | 0.219, 0.220, 0.219 | 0.179, 0.186, 0.179 | 0.179, 0.185, 0.180 |
| Rounds in 12 s | 187, 193, 195 | 193, 196, 200 | | |
| Acknowledgment p99, ms | | | 130, 140, 131 | 130, 143, 131 |
| Scan p99, ms | | | 12.2, 13.5, 12.5 | 12.2, 17.0, 13.8 |

The host was short of processors in the second runs of the last two columns.

## The old ways of overselling

Tests are in `python/tests/test_oversales.py`, unless they say otherwise.

| Way | Test |
|---|---|
| A scan taken for a lock | `test_of_two_sites_that_see_the_same_room_one_gets_it` |
| Telemetry, an MQTT pipe, [a takeover](bugs/takeover-undoes-sale.md) or [a second agent](bugs/writers-shared.md) erases a claim | `test_no_update_and_no_takeover_erases_a_claim`, and `test_two_agents_at_each_node_share_its_rating` in `test_dispatcher_faults.py` |
| [A late update](bugs/late-update-undoes-newer.md), also [after a restart](bugs/stamps-forgotten.md) | `test_telemetry_after_a_restart_carries_the_claims`, and `test_a_slot_never_falls_below_its_sales` in `test_order.py` |
| [A stray agent's late opening](bugs/abandoned-opening.md) | `test_no_update_and_no_takeover_erases_a_claim` |
| [A program that missed a disaster](bugs/agent-stops-with-no-successor.md) writes its old claims | The same for an agent, and the search's `a_process_that_served_an_ended_roster_erases_no_later_claim` for a node |
| [A clock in 1970](bugs/slow-clock-lowers-claim.md) | `test_no_wrong_clock_frees_a_sale_or_stops_a_site` |
| [A liar or a blackout empties the shelf](bugs/sale-falls-off-the-shelf.md) | The same, and the search's `refusals_push_no_period_out`. No other site can move a claim now |
| [A new key clears a thief's mark](bugs/new-key-frees-sold-power.md) | `test_a_new_key_frees_nothing_that_a_thief_hid` |
| [Too few saw the mark](bugs/thiefs-claim-outlives-its-mark.md) | The same: there is no mark, and every node restarts |
| [The new key signs the thief's claim](bugs/new-key-signs-thiefs-claim.md) | The same |
| [A retirement](bugs/retired-site-frees-sold-power.md) | `test_a_retirement_frees_nothing_that_was_sold`, and the search's `a_retired_site_counts_for_what_it_may_have_sold` for a void or garbled slot |
| [A disaster](bugs/disaster-frees-sold-power.md) | `test_a_disaster_frees_nothing_that_it_may_have_lost` |

**Limit.** A thief who is not yet caught can give back a sold claim, as its owner could. No rule can tell the two apart.

## Waits

These are from `scripts/bench/reserve target/release 100 --periods 10`: 100 nodes on one 32-core machine, built without LTO, each with 20 updates of 2 KB a second. Times are in milliseconds, as the range of three runs.

| All sites ask at once | p50 | p99 |
|---|---|---|
| An update's acknowledgment, meanwhile | 91 to 97 | 136 to 145 |
| A reservation, if all fit | 84 to 109 | 133 to 150 |
| A reservation, if they ask for 2.5 times the limit | 226 to 237 | 299 to 352 |

Each site listed 100 periods, which made a receipt 200 KB. A lower `--periods` shrinks receipts and updates alike.
