# The MQTT bridge reports, and never ranks

**The problem.** The bridge showed one payload for each topic, so after an outage it had to decide whether the broker's retained copy was newer than the last message. MQTT does not say.
Three rounds of fixes had added surveys, a diary of hashes, the broker's uptime and the machine's boot time, and seven known issues still gave a wrong value. In several of them the bridge gets the same packets whichever message is the newer, so no further fix was possible.
The surveys caused two more faults. Aedes answers an UNSUBSCRIBE before the SUBSCRIBE that it follows, so the slot said `connected: false` for good. And a burst of 520 unretained topics raised errors about values that were right.

**The rule.** A present value is a message that came live on this connection. The retained copy and the earlier message have fields of their own. A careless reader then gets no value, and never an old one.

| Question | Chosen | Instead of |
|---|---|---|
| Where `before` has its time | In the topic's `at_ms` | Inside `before`, which grows a topic by 24 bytes in an outage, not 11. By arithmetic, the 520 topics would then no longer fit |
| A topic with only a retained copy | Has `"at_ms": null` | No such field. The example agent of 0.4.1 would then take the value for another program's, and a dead site for live |
| Room for an outage | Spaces at the value's end | Dropping `before` from a full slot. Counting the room without sending it fails at a light site, whose limit only a refusal tells |
| A retained copy that differs after a backlog | Moves the present value under `before` | Only filling `retained`. A breaker would then stay `on` after the broker had dropped its `off`, which 0.4.1 got right |
| The other topics after a backlog | Keep their present values, unless it was a flood | Ending all of them. A mere burst looks like a backlog, and would leave no value |
| A message that does not fit | Moves the last one under `before` | Keeping that as the present value, with an error that only the site's operator sees |
| A full slot after an outage | A `before` that only repeats its retained copy gives way first | The oldest first. Of 992 topics, half of them retained, 268 unretained ones then vanished, while 229 others showed one payload twice |
| Packing | Chooses from the whole table for each write | Patching the last write, which needed a list of all writes with unknown outcomes |

**What it gains.** The crate went from 3,923 lines to 2,338, with its tests. The bridge writes no file of its own, and reads no `$SYS` topic. Of the seven known issues, each is now a test that expects all three fields.

**What it costs.** Readers of slow topics must look under `retained`, and a topic takes 11 more bytes. On a link that is always busy, a topic whose retained copy is older than its unretained messages loses its present value at each fetch, until its next message.

**Floods.** At first a dropped message that left no retained copy went unnoticed, where the surveys of 0.4.1 had noticed some clearings. With Mosquitto and a paused bridge, a cleared offer stayed present for good.
Now over 64 KiB of live messages between two answers to pings end every value, as a lost connection does. A burst with one message for each topic of a slot is always smaller, so it ends none. Retained copies do not count, or each fetch would undo the last.

| When the values end | Histories of the seeded test until a present value was old |
|---|---|
| At the next answer to a ping | 1,888. The full queue held a message behind that answer, and dropped its successor |
| At the next two | 8,358. Two answers stood side by side, and pings have no ids |
| At the next, and again at the answer to an UNSUBSCRIBE that is sent then | None in 100,000 |

Hanging up was not tried: it would lose the rest of a harmless burst, and fetch all retained copies outside their budget.

Retained copies fill the same queue, which [was missed at first](bugs/mqtt-drop-behind-retained-copies.md).

## A very short queue

A drop behind less than that goes unnoticed if it leaves no retained copy. The present value is then the last that came, with its true time. It takes a broker whose queue has been set far below its default.
`known_issue_a_drop_from_a_very_short_queue_goes_unnoticed` first asserts that the bridge gets the same packets whether or not the message was published. So the only cure is to end every value in both cases.

A topic whose retained copy is older than its live messages shows no present value after a fetch, until its next message. That was listed as a wrong answer, and is none: both messages are shown, and the bridge cannot know which is newer.
