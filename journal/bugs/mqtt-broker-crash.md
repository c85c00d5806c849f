# A crash of the broker set a topic back

**Found by** a model tester.

**How it showed.** Mosquitto was killed, and returned with its last autosave. The slot went from `0 kW` back to `500 kW`, with no error.

**Cause.** That looks like a device which went back to an earlier payload during the outage.

**Fix.** For such a payload the bridge reads `$SYS/broker/uptime`. If the broker has restarted, the slot keeps the last message, and an error names the topic.

**Test.** `mqtt_broker_crash_sets_topic_back`, `no_crash_of_the_broker_or_the_bridge_brings_back_what_a_topic_has_shown`.

**Cost.** A device that really goes back between a broker's start and the bridge's return is not followed until it speaks again. The error names it.

**Left.** A broker that gives no uptime is believed, with an error, since cut links are far commoner than crashes (`mqtt_hidden_crash_sets_topic_back`). An old payload that the bridge never saw cannot be told from a new one.

**Tried.** With the commit "Try to distrust a broker that gives no uptime", that test passed. In the model of such a broker, 102 of 500 seeds had set a topic back, each with an error. Then none did, but 226 ignored a true message after an outage with no crash. It was reverted.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
