# Overflow checks in a release

**Problem.** Tests run with overflow checks, and releases wrapped. A model reviewer noted that a wrap which no test has met would go unseen. None is known: [the mutating liar](mutating-liar.md) and the fuzzers run with the checks on.

**Cost.** `stillframe-sim measure -n 64 -j 1`, as a release build with checks in every crate and in none, three times each in turn on a quiet machine. It runs the core with cheap signatures, so checks weigh more there than in a node.

| Checks | Processor seconds |
|---|---|
| None | 6.4, 8.6, 8.3 |
| All | 7.9, 8.0, 7.5 |

The runs differ by more than the builds do, so this shows no cost, and cannot rule out one of a fifth.

| Option | Outcome |
|---|---|
| No checks | A wrap in a sum of claims could sell a line twice |
| Checks everywhere | A harmless wrap in a timer or a count would let one liar stop every node |
| **Checks in `kernel`, `reserve` and `totals`** | Chosen. Answers rest on those, and a stop is better than a wrong answer |

So an overflow that is yet to be found in those three stops the node. The cure for one is still to refuse the number.
