# Late homes multiply their dials and polls, and so stay late

**Found by** a model tester, with 5,600 homes and seven voters on real processes.

**How it showed.** All voters were down for 3 s, and could have seated every home in 8. In six runs the homes' calls failed for over 20 s, and in three of those they never returned.
After 30 s, 800 scans a second still made 2,200 dials and 2,500 asks. A crowd stayed down only while processors were short.

**Cause.** A home hedges after 350 ms. Each hedge dials one more voter for each unanswered dial, closes any link that has been silent for 4 s, and repeats the ask on every link. A gateway polls again for each.

**Fix.** A home asks one more gateway at a time, and keeps links that work. A gateway says when it is busy, and serves the newest poll first. A crowd that is turned away slows down.
[The design](../fewer-asks.md) has the failed attempts and the figures.

**Cost.** Two liars in a row that say "busy" cost a call 2 s, and three 3.5. Other lies cost what they did.

**Test.** `homes_return_from_an_outage_with_few_dials` allows 560 dials for 280 homes. Before the fix it counted 1,073, and 51 timeouts. The tests beside it cover slow rounds, overload and liars.
