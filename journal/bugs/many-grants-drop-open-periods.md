# Four grants in each period drop the nearest ones (open)

**Found by** a model tester. In three days of trading, with four bids for each period as it opened, 54 calls for open periods got `dropped`. Nothing was oversold.

**Cause.** A site's claims must fit 8 KiB, and four with ids in each of 192 periods do not. `crates/reserve/src/room.rs` then drops the lowest periods. It knows no clock, so it cannot tell that those are the next to be delivered.

**Fix.** None has been tried. Refusing the new claim with `too_many_claims` would keep them, but a site whose list is full of past periods must still be able to sell.

**Test.** `many_grants_drop_open_periods` is expected to fail.
