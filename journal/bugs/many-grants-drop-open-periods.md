# Four grants in each period drop the nearest ones

**Found by** a model tester. In three days of trading, with four bids for each period as it opened, 54 calls for open periods got `dropped`. Nothing was oversold.

**Cause.** A site's claims must fit 8 KiB, and four with ids in each of 192 periods do not. `crates/reserve/src/room.rs` then drops the lowest periods. It knows no clock, so it cannot tell that those are the next to be delivered.

**Fix.** [Bids](../bids.md) replaced the list, and these claims now fit. Before that, the commit "Try refusing a claim rather than dropping a period that may be open" dropped only periods that were 200 behind the new claim, and otherwise gave `too_many_claims`.
In `cargo test -p stillframe-reserve --test search only_the_next`, a site that sells only the next period, four times, then had 503 of a week's 2,688 bids refused. Today none is. That site makes the very calls of one that sells 192 periods ahead, so no rule without a clock can tell the two apart.

Not built: more room for claims, which needs a new wire version and disk format, and only raises the number of grants at which this shows.

**Test.** `many_grants_drop_open_periods`
