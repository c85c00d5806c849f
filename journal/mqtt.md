# The MQTT bridge

**The problem.** The manual piped `mosquitto_sub` into `update --lines`. Two topics overwrote each other, pretty-printed JSON left only `}` in the slot, and binary payloads were cut at line ends.

| Question | Chosen | Instead of |
|---|---|---|
| The library | rumqttc, with the TLS that the client already has | Paho, which needs a C library |
| The value | One JSON object, with JSON payloads nested as they came | CBOR, which the page and `jq` cannot show, or base64 for all, which hides small changes from the differences between values |
| JSON such as `1e999` | Kept as text | Nested, where it would make a strict reader refuse every topic |
| Too large a set | Only the messages that grew most are left out | Freezing the value, which lets one topic stop all others and the heartbeat |
| A huge packet | Read, and then left out | The library's limit, at which it hangs up, so that one retained message would end every connection |
| Updates in flight | One | Many, which the node would supersede anyway. It costs up to one acknowledgment's time in freshness |

**Retained messages were wrong at first.** Each one that differed from the slot replaced it. So after `old` was retained and `new` was sent without that flag, a restart of the broker set the slot back.
Skipping any payload that had been retained before is wrong too: a switch that goes off, on, and off again while the bridge is cut off would stay on. MQTT 3.1.1 does not say whether a live message was retained.
So the bridge subscribes again at its next ping, only to learn what the broker retains. A change in the last 5 s of a connection can still be misjudged.
