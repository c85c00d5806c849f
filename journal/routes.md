# Searching for dead members, and two paths in place of races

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

**Left.** If a member is cut off just as many die, the first relay tried cannot reach it, at most f are lost in all and it does not search itself, it waits for a turn of one a second among the dead.
With f dead, a single live member that is lost by lateness ends the sparing until it answers.
