# The bridge ignored a retained message that the broker had dropped

**Found by** a model tester.

**How it showed.** After a pause and a flood, the slot showed `on` while the broker retained `off`.

**Cause.** A connection was believed to miss nothing, at QoS 0.

**Fix.** The bridge measures the broker's queue by pings, and fetches what is retained after a long one.

**Test.** `test_a_retained_message_that_the_broker_dropped_is_fetched`.

**Cost.** A site whose traffic comes in large bursts fetches its retained messages again, with as many bytes as its live messages take, and 13 KB/s more, at most.
