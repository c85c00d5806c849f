# One bid took seconds, and its site's scans failed meanwhile

**Found by** a model tester, in two ways.

**How it showed.** With 3,000 homes retired from a pool with a horizon, a day's bid took 12 s of processor time where it had taken 0.07. And the fifth bid of ten days on four lines took 5 s, where the first four took 0.04.
Both ran on the thread that serves all clients.

**Cause.** Work that was a product of long lists.

- Each site in doubt had a row in each period, and each row walked through all doubts twice.
- Making room dropped 32 places at a time. Each step sorted all 16,000 places again, and walked 200 periods on from each to see whether the market had passed it.

**Fix.** A tally has rows only for the sites that list or have dropped something in its period. What the others count for is worked out once for all periods that have the same doubts (`tally/baseline.rs`).
A period's limit no longer looks at the doubts on keys. Making room takes its bearings once, looks up how far the site's grants lead, and finds by halving how many places must go.

**Cost.** None that we know. On a crowded machine, a day's bid among 30,000 retired homes takes the desk 24 ms, and one of 4,096 periods that must make room 130 ms. The long bids above take 40 ms.

**Left.** A list that is full of reservations still gives them up one period at a time. The sites that do list a period cost a row each, which is what their lists hold.

**Tests.** `crates/reserve/tests/cost.rs` counts the bytes that a bid allocates. Its ignored test gives the times above.
