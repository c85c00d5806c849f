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
