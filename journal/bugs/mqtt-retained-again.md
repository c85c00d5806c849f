# A message that is retained again in an outage is not followed

**Found by** a model tester.

**How it showed.** A device retains `online`, its will `offline` is not retained, and it retains `online` again while the bridge is cut off. The slot keeps `offline`, and an error names the topic.

**Cause.** The broker sends the bridge the same bytes as if the device had sent nothing.

**Fix.** None: this is open. In the commit "Have the bridge remember each topic's past", a second, lasting session had the broker queue such topics at QoS 1, and the test passed. It was taken out. It does nothing for devices that publish at QoS 0, and a broker that gives a user one connection would drop the main one at each use, which loses live messages with no fault. A lasting main session was dropped on paper: messages at QoS 0 overtake those that wait at QoS 1, so plain bursts could set a topic back.

**Test.** `mqtt_retained_again_is_ignored` is expected to fail.

**Cost.** None.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
