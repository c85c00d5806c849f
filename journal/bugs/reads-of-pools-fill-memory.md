# Reads of a pool's range filled a node's memory

**Found by** a model tester. 1,000 calls for 4,096 periods at once took a node of four to 460 MiB, with nothing sold. 300 refused bids with a long `short` closed their connection.

**Cause.** Only views and receipts had a turn. Other answers were built side by side, with no charge, and sent whole.

**Fix.** `Reader::json_in_turn` builds an answer only once it has a place in its connection's line, and charges for its text. Ranges, one period's holders, the lists of pools and of bids, refused bids and the overview use it. A range is added up on the pools' worker thread. The tester's case now takes 66 MiB.

The status, `/v1/fleet` and the metrics have a charge and no turn, since an operator needs them most in an overload.

**Cost.** Those reads can get 503 `overloaded`, and a long range waits for the one before it.

**Tests.** `crowds::a_thousand_long_outlooks_at_once_all_reach_one_client` and `so_do_three_hundred_bids_that_are_short_in_every_period`.
