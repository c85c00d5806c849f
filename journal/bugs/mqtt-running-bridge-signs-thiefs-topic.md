# A running bridge signed a thief's topic with the new key

**Found by** a model tester.

**How it showed.** The bridge had inherited the topic, and ran on through `roster rekey`.

**Cause.** It looked at the site's key only when it started.

**Fix.** It looks after each failed write and once a heartbeat, and starts over with no topics if the key is new.

**Test.** `test_nor_does_a_bridge_that_runs_on_through_the_change_of_key`.

**Cost.** One status every 5 s, which makes an idle light site poll.
