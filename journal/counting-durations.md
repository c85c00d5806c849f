# Counting durations

A review of 0.4.0 counted 214 durations in `core` and `node`, and later releases are to have no more.

Leave out files with `test` in their path under `src`, and each file's `#[cfg(test)] mod`. A **named** duration matches `const \w+: (Duration|Time)\b`. A **literal** is a line with no `const` that matches `(Duration|Time)::from_\w+\([0-9_]+\)`.
That leaves out `nat/test.rs` too, though its seven named durations are no test's.

| Crate | The review | This method on 0.4.0 |
|---|---|---|
| `core` | 133 named in 55 files, and 19 literal | The same |
| `node` | 55 named, and 7 literal | The same, with four literals in constants of other types, such as budgets |

Fixes had brought `core` to 136 and 18. Six budgets each named their own second's worth of savings, and now share `Budget::SAVED`, which makes 131 and 18. That removed no timer.

A model reviewer added those five back, and so counted 215. The bulk thread's idle timer has since gone: the transport's upkeep always woke it first. That makes 209, or 214 with those five.

## One name for each question

Followers and follower mode had brought the count to about 230. Many constants answered one question in several files, mostly with the same figure. `core/src/timing.rs` now has each answer once, and the compiler checks how they relate.
**Merging them removed no timer,** so a strict count should add them back. It means that a bound is changed in one place, and cannot drift from those that rest on it.

| Now | Was |
|---|---|
| `RETRY_GAP_MAX` | The longest gaps of stand-ins, hedges, inquiries and a hand-over's tracers |
| `COSTLY_RETRY_GAP_MAX` | Those of entries, light entries, fetches, searches and dials |
| `PROBE_GAP_MIN` | The first gaps of searches, and of calls by UDP |
| `CHECK_EVERY` | The census, idle recaps, calm probes, the disk's two checks, reports, saving the roster, and a twin's time to poll |
| `LAPSE_AFTER`, `SAMPLE_MAX` | Those of samples, a hub's open questions, and the router's most lateness |
| `IDLE_AFTER` | Those of ways, pins, turnout and stalls |
| `ANSWER_WAIT_MAX` | The longest waits for a fetch and an echo |
| `SUSPECT_FOR` | Two kinds of strikes, two spells of single tags, and a hush |
| `WORD_HOLDS_FOR` | A member's word that it is slow, and that it is hidden |
| `KEEP_OPEN_GAP` | Knocks every 18 s, and datagrams every 20 |
| `BUSY_TIMER_LATE`, `BUSY_ANSWER_LATE` | Five graces |
| Another module's constant | Two budgets' savings, a supplier's ration, the longest time to spread, a contest's longest step, a full line's silence, and three of a joining site's |

Only the read thread's idle timer is really gone. Strikes and token buckets had each been written twice or more, and are written once.

We also gave the router's two lapses and its first knock the shared figures, and dropped the disk's earlier test in an idle fleet. [A mixed seed](bugs/late-mixed-seeds.md#still-open) then took 11.7 s in place of 5.2, so all four keep their own.

That leaves 185, and **the aim of 145 is missed.** Followers, their feed and follower mode have 46, guests and gateways 25, and the two transports 27. Most of the rest are prices in budgets, each of another kind of work.
A follower estimates round trips in four places, each with its own first guess and slack. That is the largest duplicate left.

A later reading of those for polls, waves and datagrams deleted none. Each bounds what a liar can cost, prices work, or has a measured gain, such as the scanner's strain and the surge in [backing-off](backing-off.md#what-failed).
The expiry of half-received datagrams looked idle, but without it a lossy node could keep four from each of 600 peers, or 40 MB. None was switched off and measured again.

## One table of peers' health

`health` has one record for each voter, where five vectors and two maps stood in four files. The rules are as before. Two tables stay apart: the read thread's `attendance`, which picks hubs with no lock, and the rounds' `peers`, which holds bans and strikes.

## One downloader was not built

`Fetcher` asks one peer at a time. The other two ask many at once, each for a bug that it cured.

| | Asks | Why |
|---|---|---|
| Batches and views | One peer, and then the next | Most jobs end with one answer, and a second would fill a thin link |
| A hand-over | Twice as many after each wait | [Silent liars](bugs/silent-liars-hold-up-a-hand-over.md) can be a third of those that offer it |
| Shards | As many as it lacks, each for another shard, with answers earning more | After [a blackout](blackouts.md), each new peer costs a handshake |

One downloader would need all three policies. They share only the tracer that shows an answer to be lost. This is from reading, and no merged form was tried.
