# A refused write lost a clearing

**Found by** a model tester.

**How it showed.** An offer was withdrawn while its light site had no quorum, and 1,500 short-lived topics came and went. It stayed at "500 kW" for good, with no error. A lowered limit, or a proxy's, did the same.

**Cause.** The bridge dropped a clearing as soon as one write had left its topic out. When that write was refused as too long, the next built on an older one, which had the offer.

**Fix.** A message waits for as long as any write that may be saved has its topic. At first such a clearing then asked for room again, and raised a false error. It now stays out.

**Test.** `a_clearing_outlasts_a_refused_write_that_had_no_room_for_its_topic`, `a_cleared_topic_that_has_given_up_its_room_raises_no_error`.

**Cost.** None.
