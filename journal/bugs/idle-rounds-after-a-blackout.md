# Rounds stood idle after a blackout

**Who found it.** The suite. `takes_end_in_time_on_slow_processors_after_a_blackout` had 0.2 s of margin, and changes of timing elsewhere took one seed to 5.2 s.

**How it showed.** We expected full processors, as in the first two seconds. But the late seeds' timelines had one or two spells of 0.6 to 0.8 s in which every node was idle.

**Causes, and fixes.** Each wait was a step, which the crowded start had made long.

| Cause | Fix |
|---|---|
| A cutter counted an owner as there only by an entry with the round's own seq. A take has the next one, so it waited for owners that had come, and which send no pass either | It goes by the entry's round |
| A voter that had rebuilt late needs no muster, and votes only once R11 ends. As a round's first cutter it stayed silent. No poll had run yet, so no one passed it over | It cuts, once it has rebuilt and knows its floor. A cut needs no vote, and voters trust no cutter |

| The longest wait, in ms | Seeds | Mean | Worst |
|---|---|---|---|
| Before | 12 | 4,382 | 5,192 |
| Takes count, with a few later changes elsewhere | 24 | 4,261 | 5,275 |
| Both | 24 | 4,001 | 4,667 |

**Cost.** After a lone restart, peers may have passed over a voter that now cuts. That makes a rival cut, in a few rounds at most.

**Left.** The first two seconds are handshakes, inquiries and shards on full processors, as before.

**Test.** That one, unchanged. Its seed 11 was late with neither fix, and its seed 10 with only the first.
