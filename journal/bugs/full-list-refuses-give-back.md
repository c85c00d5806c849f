# A full list refused give-backs and cancellations

**Found by** a model tester.

**How it showed.** A cancellation got `too_many_claims`, and its bid was granted later. So did the repeat of a whole give-back. A home with one long bid could close no period from the 120th on.

**Cause.** A cancelled id needed room like a bid, and bids could take the last byte. The bid that a call waited for shielded its own past from being dropped.

**Fix.** New claims leave a 32nd of the list free. A cancellation that lacks room is listed under a hash of its id, for which other give-backs leave 24 bytes. Only an undecided bid shields its periods.

**Test.** `a_full_list_has_room_to_cancel_any_id`, `a_long_bid_gives_up_its_own_past_for_its_give_backs`.

**Cost.** New bids have 3% less room. A give-back that makes many open periods uneven can still lack room, with no effect. With no calendar, a long bid's past counts as open until a later bid has passed it. A cancellation can lack room at a list that 0.5.0 filled to its last 20 bytes.
