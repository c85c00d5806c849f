# Totals at a node

## The problem

A dispatcher wants the fleet's free power by region or feeder, five times a second. With scans it must fetch every slot, which is 21 MB of JSON at 100,000 slots, and parse it. Scans also have no regions and no ages, so dead sites stayed in the sum, and one liar's number could swamp it.
The aim was a scan of one slot plus 20 ms, at 100,000 slots in 1,000 groups, of which about 900 change between calls.

## The sum

`cargo bench -p stillframe-totals`, three runs on an idle 32-core EPYC, with the answer's JSON. Milliseconds, at 100,000 values of 128 bytes:

| Option | Time | |
|---|---|---|
| Parse each value into a tree, and add floats | 65 to 126, with no groups or JSON | Too slow, and the sum depends on the order |
| Walk to the field with no tree, for every slot | Median 28 to 29 | Over the aim. This is still the cost when everything changes. A first call takes 35 to 65 |
| **Also keep each slot's number until its version changes** | **Median 2.4 to 2.5, p99 4.0 to 4.2** | Chosen |
| Also keep running sums, and apply only the differences | Not built | It could save 2 ms at most. It needs a list of changes, which views lack, and a heap for the extremes. One missed difference would stay in the sum |

600 values of 2 KB that all change take 1.8 to 2.0 ms, against 11 with trees.

Numbers are 128-bit integers of 10⁻¹², read from their decimal text. With floats, two liars' `9e19` and `-9e19` would erase the honest numbers that lie between them. Terms are below 10²⁰, so 2²⁰ of them cannot overflow.
A value that repeats the key is invalid, since parsers differ on which one counts.

The first plan clamped a number to its bounds. That adds a figure that no site wrote: a sensor's 65,535 would become a sellable 600 kW. So it is left out, and counted by side, from which a caller can still get the clamped sum.
One pair of bounds is not enough where homes and plants share a fleet, hence `bound_by`.

The sum runs on a thread apart, because a first call would hold up every scan for 35 to 65 ms. At four slots, a total takes 0.05 to 0.12 ms more than a scan of one slot, with that hop.

## Through each interface

`scripts/bench/interfaces --values json --calls scan-one total`, on the same machine, with no protocol behind the server. Medians of three runs, in ms:

| Slots, bytes, changed, groups | | Bare socket | curl | Command | Rust | Python |
|---|---|---|---|---|---|---|
| 4, 128, all, 4 | Scan of one slot | 0.15-0.21 | 0.05-0.21 | 2.5-2.7 | 0.39-0.47 | 1.5-1.8 |
| | Total | 0.25-0.33 | 0.25-0.93 | 2.0-3.0 | 0.31-0.45 | 1.0-1.5 |
| 600, 2,048, all, 600 | Scan of one slot | 0.34-0.40 | 0.33-0.66 | 2.1-3.2 | 0.56-0.65 | 1.5-1.7 |
| | Total | 2.8-3.1 | 3.6-4.7 | 6.9-9.1 | 3.7-6.0 | 4.2-7.0 |
| 16,000, 128, 890, 1,000 | Scan of one slot | 1.2-1.6 | 1.7-2.4 | 3.9-4.7 | 1.5-1.8 | 2.1-2.8 |
| | Total | 3.0-4.3 | 4.2-4.9 | 8.5-9.9 | 4.1-5.2 | 4.0-6.0 |

No node holds 100,000 slots yet, so only the sum alone has been timed at that size.

## Ages

| Option | |
|---|---|
| A time in each value | Needs a convention and agreeing clocks at every site |
| The time since the node first saw the value | After a restart, and at a guest that seldom asks, every dead battery would look new |
| The status page's bounds | They are of the node's newest view. A scan can be ahead of that, and a guest's scans do not reach it |
| **The start of the last scan that lacked the value** | Chosen, narrowed by the page's bounds. It never calls an old value recent |

Its cost is a third answer, `undated`, and scans of the node's own between totals that are far apart. Dates are kept for the node and not for each formula, so a flood of formulas evicts only parsed numbers.

## The watch

A watch of views has only its first view as fresh as a scan, and a slow reader needs a task that drains the socket. A total is small, so each line is a scan of its own.
The clients do not read that stream. They pass `after`, and so ask only when their caller reads. That needs no second connection, and keeps floors and errors as for any call.

## Labels

The roster could already label a light site's slot, so no signed record changed. A list of homes has no addresses, and its checks are others: every row must match a key file, and every new key a row. That catches totals, placeholders and skipped lines with no list of words.
Of 67 ways to save one list, one was misread: decomposed accents would have split a group in two. Such lists are now normalised.

Labels cost changes: 8,000 homes take 9 without them, and 20 with four each. Each change repeats the headings for every site, and a change of a pool repeats all its ratings, which caps those at about 6,500 a pool. Both need new kinds of edit before 100,000 homes.
A new site's rating is the pool's own until an edit lowers it, so a lower one casts a doubt although that site has never sold. It is safe, and a pool whose own rating is 0 avoids it.
