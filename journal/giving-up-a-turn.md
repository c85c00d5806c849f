# Slow members, with no lead

**The problem.** The tests in `slow_links.rs` failed on the protocol with no lead. Figures are simulated, in ms, one run each,
with `measure --telemetry`. A lost datagram now stays lost there.

## A slow region never caught up

With `-n 81 --slow-region 1`, its members' updates took 1,761 at the median and 3,636 at most. They fell three rounds behind, took
that for a full link, and fetched views for ever, though their links were idle. Three things kept them behind:

- A seal asked a peer for its batch's list, though the cut that named the batch had come.
- The pool held four entries a slot, and one difference whose base was missing.
- Only four certificates above the snapshot were kept.

All three now last for several rounds. A node skips only if most of its bundles arrive stale, which is what a full link looks like,
since certificates overtake them. That gave 458 and 1,209.

## A slow cutter slowed everyone

With 6 cellular members of 25, the others' median update rose from 101 to 157.

| Who finds a member slow | Verdict |
|---|---|
| Each node, from its polls | Nodes would disagree on whose turn it is, and a quorum has no votes to spare |
| A flag in its answers to polls | Free, but a hub could set it for others |
| The view: owners whose entries come a round late | Says nothing of members that do not write |
| The member itself, to all, every 20 s while rounds go on | Chosen. An idle fleet says nothing, and a liar can give up only its own turn |

Slow members come last in each round's order, no wave waits for them, and their subscribers move to other sources. The word is ignored once a
quorum would need them. A cutter also leaves a slow owner's entry for the next round until it has had time to spread. The median is now 132,
where the test wants 126.

## Thin links

A node that skips gets its views compressed, since sites' telemetry has the same keys. It sends its own value whole, because the rest have forgotten its base, and does not plead
over an entry that its snapshot is too old to show.

Seven members on 500 kbit/s (`-n 7 --regions 1 --link-mbit 0.5`, random values) repeated and fetched what was only queued.

| Change | Update: p50 / most |
|---|---|
| None | 2,311 / some never finish |
| An owner waits three times what its entries have lately taken | 2,187 / some never finish |
| Also: fetches wait as long as more than f peers' last answers took. **Chosen** | 1,245 / 13,719 |
| Also: rounds wait that long, and the measure fades | 901 / 8,291 |
| The same, with requests for nothing to keep the measure true | 1,024 / 9,568 |

The fourth would leave any small fleet slow for a minute after one hiccup. The fifth mends that, but made 64 KiB values on 2 Mbit/s worse: a median of 11,830 against 6,119.
In every variant some of those never finish. A quorum of five makes many small rounds, and the two that are sent to last stay behind. Pacing rounds to the link is still open.

## Still open

- With every site of 600 cellular, a hub's questions and reports fill its 20 Mbit/s, and there is one round a second.
- When a quorum of 16 needs members that are 500 ms away, an update takes up to 13 of their round trips, where the test wants 10.
