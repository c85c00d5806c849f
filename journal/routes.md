# Searching for dead members, and leaving many lying relays

## Dead members

**The problem.** With 199 of 600 public sites killed, each survivor sent 115 probe messages a second, as much as half a wave. A search never ends, since a dead member looks like one that is cut off,
and 20 dead are enough to spend the whole budget of 20 steps a second. A step is three messages: a direct probe, one to a relay, and the relay's own. The fleet's figure is about twice that,
probably because what goes to a silent peer is copied to TCP. That was not traced.

| Option | Verdict |
|---|---|
| Longer gaps for each search | By reckoning, 199 searches still take the whole budget for a minute or more, and a lone search gets slower |
| One probe that names many members, which the relay drops if it has lost them too | Not built. A relay only knows of those that it writes to |
| **One budget for all searches that a quorum can do without** | Built |

While at most f members are lost, the first step of each search goes as before. For further steps, searches under 3 s old share one a second, and all searches share another. Each budget saves up 40.
With more than f lost, nothing is spared. A member that is cut off searches too, and its probes draw an answer outside these budgets.

The figures are from `crates/sim/tests/nat/searches.rs`: 600 routers, of which one writes to all the dead all the time. They count the messages of all routers.

| | Before | After |
|---|---|---|
| 1 dead, messages a second from 30 s on | 3 | 3 |
| 20 dead | 60 | 3 |
| 199 dead | 60, which is the budget | 3 |
| 199 dead, the first 15 s in all | Not recorded | 1,329 |
| To reach a member that is cut off later, from seven relays too, among 0, 150 and 199 dead | 2.5, 1.9 and 1.9 s | The same |
| To reach one that is cut off as 150 die | 6.6 s | The same |

**A wrong first form** took 35 s among 199 dead. The one more loss ended the sparing, and all the searches that had been spared went first, as they had not had their four steps. New searches now go first.

**Left.** If a member is cut off just as many die, neither of the [first two relays](bugs/search-waits-among-the-dead.md) can reach it, at most f are lost in all and it does not search itself, it waits for a turn of one a second among the dead.
With f dead, a single live member that is lost by lateness ends the sparing until it answers.

## Many lying relays

**The problem.** A relay that passes probes and sits on letters takes about a second to find out. All of a node's ways turned to the same next relay, so the seconds added up.

The test has 25 members, eight lying relays and one correct one, and times twenty rounds of operations.

| Option | The longest round | Verdict |
|---|---|---|
| Races, as they were | 17.7 s, and two more over 4.8 s | |
| A second relay while the first is slow or lost, in place of races (0c6c0e34) | 19.7 s | No cure. Why was not traced |
| A second relay at all times (0c6c0e34 with `ROUTES_ALWAYS`) | Under 5 s | It doubles what relays carry, and failed four of the twelve other tests that were run |
| **Each way begins its race or search at another relay, and relays that deliver come first** (`nat/fan.rs`) | 2.7 s, and the rest under 50 ms | Built |

In the trial of two relays, a reader counted and timed each relay's copies apart, which needs no new message. Where only one relay is correct the second is always a liar, so liars went on getting
half of the letters: 6,130 dropped against 8,159 passed, and 2,312 delayed against 2,552, where the tests allow a tenth. Two tests in `letters.rs` failed too, and were not looked into.
The trial did not have less code either: it added 105 lines and removed 46, since searches, strikes and retries all stayed. Its reader had no cap on the relays that it counts.

What was built adds no duration and no message. A way that leaves a relay begins among the first 16 against which nothing is known, each at the next. So all liars are tried in the same second.
While any relay has a strike, those that deliver some way's letters in good time come first among their equals in strikes. Putting them before all others also passed that test, but then a lying reader could redeem a struck relay.

With each of the four lies in `lies.rs`, at 13, 25 (three seeds) and 31 members with f liars, the longest round was 3.5 s.

**Left.** A node with one relayed way, or with more than 16 liars ahead of the first correct relay, still needs several turns. Lying readers can speak well of a lying relay that has no strike yet.

**Next.** Races remain, with all their durations. To replace them, keep one score for each relay, from the letters of all the ways that use it, in place of each way's `trip`, `losses`, `outrun` and `spoilers` and the strikes.
The hard part is that readers lie ([framed-relay](bugs/framed-relay.md)). Two paths at all times cost too many packets.
