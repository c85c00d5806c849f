# One rule for what a site may sell

## The problem

Model testers sold 1,200 of 1,000 in three ways on 0.5.0, each by following the manual. The rule that judges a new bid held under every load. But `bids` had a rule of its own, which went by a bid's saved stage, and joined a view to the desk's later state. Other grants stayed `unsure` for good.
The list's bytes could not change, since nodes of 0.5.0 must read them during a roll, and take a list with more bytes for a garbled one. A bid's flags had two bits that they ignore.

## The options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Trust a saved mark after a restart | A dead process's give-back can land after its successor has read the slot, and be overwritten. A rival can be granted that power in between |
| Leave periods that are over out of the judgment | With a fast clock, a bid that was never granted would be granted in a period that is open, beside a rival's grant |
| Drop the past periods that have no room | It blocks the site's whole rating there, and can make a full list longer |
| **Leave to sell lives in the process, and the past needs a mark or is left out** | |

## The rule

A process has leave for a bid once one view has shown room for all that it holds, in each period. It never saves that. A period that is over, or that another site has dropped, needs no room if the bid was marked as granted and no doubt covers it.
One that is over and has neither is left out: the repeat is refused, and `bids` shows the rest as `kept`. So an open period never waits on the past, and no clock sells anything.

A grant [keeps its mark](bugs/restart-loses-a-mark.md) from one process to the next. A process of 0.5.0 clears it, which only sends a repeat the stricter way.

## What is left

Two narrow oversales were left at first.

**A mark was trusted in any past period.** A give-back is overwritten as above, its caller forgets that it sent it, and the period is open although the site's clock or a neighbour calls it past. The search's world then sold 1,200 of 1,000.
The mark now excuses only what other sites have dropped or are in doubt for, and never what they list (`a_mark_excuses_no_rivals_listed_claim_in_a_period_that_a_clock_calls_over`). That costs a repeat after a restart its past periods if their limit has been cut below their claims.

It still oversells if the rival that was granted has also dropped that open period, which takes a second wrong clock: `known_issue_two_fast_clocks_and_a_forgotten_give_back_oversell`. The next process cannot see the write that it hides, so only an acknowledged warning ahead of each give-back would end it.
That doubles the writes of every give-back.

The commit "Try saving a list without its marks ahead of each give-back" built it, with the missing mark as the warning, since a reservation's flags have no free bit. It ended that oversale. But one plain crash between its two writes left a sold bid with no mark, and the repeated give-back then gave back its delivered past: 0 was kept, where 1,200 must be. That is worse, so it was reverted.
Three more of the search's tests failed, since a give-back no longer took effect at once. These were only weighed:

| Option | Why not |
|---|---|
| A warning with bytes of its own | Every give-back must fit a full list, and it would still take two writes |
| No excuse for a rival's dropped period | Any restart then refuses the repeat of a true grant, once a neighbour's list is full |
| The rival keeps a period listed while it is overbooked | A liar could overbook every period, and so fill its rivals' lists |
| A rival does not count on a give-back that is below its slot's take | Power that was given back stays unsold after each restart, until the site writes claims again |
| The next process waits until no claims from before its take can land | This would end it at the root, but needs the voters' word before a first write of claims. [The wait has been built](bugs/late-claims-are-hidden.md), and the poll has not |

**A repeat could raise the amounts of dropped periods** after a restart, under a fast clock. A bid that loses its first period now gets a fingerprint of all that it asked for, and a repeat must match that (`a_fast_clock_lets_no_repeat_raise_a_dropped_period`).
It takes 10 bytes, as a dropped span of a pool that cannot exist, which 0.5.0 carries on and counts for nothing. A bid that 0.5.0 has cut has none, so its repeat is refused, and `bids` shows the rest as `kept`. Checking the room instead would not do, since the site no longer knows its own other bids there.

## The model test

`crates/reserve/tests/search/model.rs` checks every answer against books that forget nothing. Its first 300 seeds found one bug in the new code: a bid that a disaster had lost was listed again by its repeat, and a give-back then called it cancelled.
It missed the higher amount in a dropped period, since its callers reuse ids only for other periods.

It was also run on the code of 0.5.0, with that release's `bids` and the legs of its give-backs copied from its server, and with each check counting where it would stop. In 30 seeds:

| Check | Failures |
|---|---|
| An amount that is told lies outside the books' bounds | 2,511 |
| A part is called the whole grant | 147 |
| The ledger keeps a wrong amount with no mark | 124 |
| What stays is left out with no word | 109 |
| A period is oversold | 75 |
| A give-back lacks room | 59 |
| A reused id is not called that | 32 |
| A true repeat is called another bid | 20 |
| A bid that fits stays unsure | 8 |
| A receipt goes by a limit that was cut | 6 |

Some of those come from give-backs that lowered the past, which 0.5.0 allowed. Give-backs of several reservations by id were left out, since that release made them in its server.
