# Clients on a full processor

**The problem.** The clients' thread runs ahead of the rounds. On a voter that is held to 2% of a core it took 7 of the 20 ms a second, mostly by waking 30 times, and the rounds' thread had under 4.

`scripts/bench/starved` ran 28 voters with 30 updates and 7.5 scans a second each, and held some for 15 s. Four fleets ran side by side on a crowded machine, with no link-time optimization, so single runs differ widely. Every history passed.

| Failed calls in each run | All on 2%, of 15,750 | f dead and two on 2%: at the healthy sites, of 9,560 |
|---|---|---|
| Before | 593 to 7,788 in 12 runs, with a median of 1,977 | 0 to 1,724 in 13, with a median of 158 |
| The clients' thread rests for 400 ms whenever the rounds' timers are late | 1,542, 2,221 | 0, 0, 743 |
| The read thread also rests, for 100 ms | 428, 607 | 0, 74, 178 |
| Both rest by the lateness's level, and only while the rounds are late | 143, 157, 2,747 | 0, 377, 4,259 |
| Both rest by its mean, which fades | 47, 68, 1,122 | 0, 793, 1,555 |

The level is the lesser of two timers' lateness, and was under 30 ms in half of the looks, so the threads seldom rested.

**The read thread's rests lost.** The rounds' datagrams pass through it, so a quorum that needs the starved voter waited at every hop: the median acknowledgment went from about 2.1 s to 2.6.

**The last design** (413c6064) kept only the clients' rests: while a voter's timers were late *and* its rounds were, that thread rested before it slept, for four times the lesser of the two and 250 ms at most.

**It was taken out again.** A model tester throttled a needed voter to a tenth of the time, and scanned 1.2 MB there over 50 Mbit/s. 10 of 35 scans failed, against none of 59 before, since the thread also rested whenever a socket was only full. And it showed no clear gain where f are dead. A next try must rest only while no answer is being sent.
