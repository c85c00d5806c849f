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
| The other topics after a backlog | Keep their present values | Ending all of them. A mere burst looks like a backlog, and would leave no value |
| A message that does not fit | Moves the last one under `before` | Keeping that as the present value, with an error that only the site's operator sees |
| Packing | Chooses from the whole table for each write | Patching the last write, which needed a list of all writes with unknown outcomes |

**What it gains.** The crate went from 3,923 lines to 2,338, with its tests. The bridge writes no file of its own, and reads no `$SYS` topic. Of the seven known issues, each is now a test that expects all three fields.

**What it costs.** Readers of slow topics must look under `retained`, and a topic takes 11 more bytes. On a link that is always busy, a topic whose retained copy is older than its unretained messages loses its present value at each fetch, until its next message.

**What is left.** A message that the broker drops, and that leaves no retained copy, goes unnoticed. The present value is then the last that came, with its true time. The surveys of 0.4.1 noticed some such clearings.
