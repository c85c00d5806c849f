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

## The rewrite

Twelve bugs came mostly from guesses about what is retained, and from the library's event loop. `Session` now decides, with no I/O, and is tested against a model of a broker.

| Question | Chosen | Instead of |
|---|---|---|
| The connection | The library's packets on a plain socket | Its event loop, which mixes two connections and hangs up during a long message |
| Is a retained message news? | Only if it is neither the last that was retained, nor any live one since | Remembering only the first, which let old messages return |
| Learning what is retained | A brief subscription to each changed topic by name | Every filter again, which fetched all that is retained every 5 s |
| Dropped messages | Every filter again, after a backlog | QoS 1, which a full queue drops too |
| The protocol | 3.1.1, as promised | MQTT 5, which marks retained live messages, but which not every broker speaks |

**Three drafts were wrong.** The model found that a stale answer to a ping could end each survey and begin the next for ever, so a lost survey now waits for a tick. Reckoning with the longer `false` did not save a full light site, since the bridge learns its limit only from a refusal, so `true` is now padded. A ping after every message was needless.

**What stays open.** A device that retains `online`, sends `offline` unretained, and retains `online` again in an outage looks exactly like one that sent nothing. The slot keeps `offline`, and an error names the topic. [A session that the broker keeps](bugs/mqtt-retained-again.md) was tried, and lost. Only Mosquitto was tried as a real broker. The unit tests of the new modules cannot run on the old code, so for their bugs only the testers' scripts were seen to fail.

## One memory for cuts and restarts

Model testers broke the bridge a third time, and its seeded model had found none of it. That model cleared a topic only at rest, and let any error excuse any value.
`session/seeds.rs` now mixes clearings, repeats, crashes and unwritten messages freely, and judges at each rest. An error is no excuse where only a new message explains what the broker retains.

| Seeds | Wrong with no error | Went back | An error, where it could have followed |
|---|---|---|---|
| Before, of 2,000 | 150 | 0 | 185 |
| Now, of 24,000 | 0 | 0 | 4 |

| Question | Chosen | Instead of |
|---|---|---|
| What a later run knows | All that the last knew. Two kinds of note make a topic's state, and the diary replays them | Five kinds of fact, from which a restart guessed the state |
| Is a device's next message retained? | Not known until a survey says so | Like its last, which hid clearings |
| Which topics a connection surveys | Each, at least once | Only those that were retained, so the others kept old dates |

**Drafts were wrong** in two ways, each of which set a topic back in under one seed in a thousand. A retained payload whose verdict waited was forgotten when a live message came. And an uptime that a backlog had dropped passed for a broker that gives none.

**On Mosquitto,** three random runs of 150 topics left ten that were wrong with no error. The nine that were printed had each had an unretained message, and then a clearing during an outage. The broker retains nothing before or after that, so no survey can see it.
