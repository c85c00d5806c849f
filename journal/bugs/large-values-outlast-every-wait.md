# A thin voter that had missed large values never caught up

**Found by** a model, while it tried [another lead](../leads-stress.md) on real nodes.

**How it showed.** A voter on 200 kbit/s was cut off for 6 s, while six others wrote 60 KB each. The line needs 14 s for that. It stayed full, and no scan finished in 70 s, in three runs of three.

**Cause.** One value took 2.4 s, which is longer than any first wait, and the core cannot see a message until all of it has come. Whatever came late was thrown away.

| The voter | Cause | Fix |
|---|---|---|
| Stays, since no rounds go on | It asked four peers for the same value, gave the view up, and began again with the shortest waits. Their answers then belonged to no job | The next job takes those answers over, and waits longer for each that is out. Requests that are out together begin with different values |
| Leaves the rounds | A view was late after 6 s, and the next sponsor began from nothing | It keeps an unfinished view's values, and tells the next sponsor that it holds them (`lifeline/remnants.rs`) |
| Leaves, and the large values keep changing | It asked for eight pieces at once, and the transport dropped those that waited for 3 s | Once it holds such values it asks for fewer, and waits longer before it repeats a request |

Nothing proves the kept values until a whole view matches its certificate. If one does not, the voter drops them, keeps no more until a view has come, and asks the same sponsor again.

Real nodes then finished a scan after 20, 25, 27 and 32 s, with the first two fixes. With all three, a voter that left took 27 s, and 51 s on 130 kbit/s.

**Tests.** The three named `large_values_*` in the simulator's `mended_links.rs`, one for each row, and `one_that_leaves_false_values_behind_spoils_no_further_view`. Each fails without its fix.
The simulator's link serves one message at a time, so there the first row only took 24 s in place of under 20.

**Cost.** A voter that is away may hold a few more views' worth of values. A lying sponsor can waste one further view. After a view has been given up, dead peers lengthen the waits for the next.

**Failed attempts.** Repeating requests for the late view too, and more patience with its silence, gained nothing clear in the simulator or on real nodes. One piece at a time, with the usual wait before a repeat, finished no view on 100 kbit/s.

**Left.** Catching up takes up to about twice the line's time, since a late view shares the line with a rival. If all six values change every second, a real voter on 200 kbit/s got a view every 35 s, which no call with the default timeout can use. On 130 kbit/s it got none in 90 s.
