# Large values on full links never finished

**Found by** a model, in the simulator. Sixteen members on 2 Mbit/s that all write 64 KiB finished no update in a minute, though a wave takes 4 s.

**Cause.** Only fleets of up to 12 [measured their links](../full-links.md). Beyond that, owners kept three entries in flight, sent them again and pleaded, and voters fetched what was still queued. Members sent
over twice what their links carry, and the queues dropped the rest. A node that fell behind pleaded with all once a second, a megabyte each time, and so never got the view that showed its entry.

**Fix.** An owner of 4,000 bytes or more sends a tracer and a pilot to six neighbours, up to four times a second, while its links seem full or a value of over 16 KiB is out. The first to return it counts.
That gives the measure which small fleets have, and the same rules follow it. It keeps its peaks, and a tracer that is lost on full links counts as the longest queue.
Repeats are four queues apart, and an owner that is behind on full links makes none.

**Test.** `largest_values_on_full_links_finish`. The figures are the longest update in seconds, under a load that goes on, for seeds 0 to 3.

| Change | Longest update |
|---|---|
| None | Most take over a minute, and some never end |
| Tracers, whose measure fades as in a small fleet | 79, for seed 0 |
| The measure keeps its peaks | 64 to 112, and in some seeds one owner never catches up |
| And few repeats, and none while behind (**kept**) | 45, 27, 48, 74 |
| The same, but the measure fades twice as fast | 45, 94, 48, 64 |
| The kept one, and no answer to a request while a tracer is out | 76, 37, 91, 86 |

So the test's minute holds for its seed, and not for all. The choice among the last three rows rests on these four seeds.

**Cost.** Up to 100 small messages a second for such an owner. After the links cleared, a queue of 4 s took 16 s to be forgotten, which [was a stall](queue-outlasts-full-links.md).
Liars that are all six neighbours can hold an owner to that pace.

**Failed attempts.** Holding back signing, repeats and requests while late bundles still brought new entries did not end the stall, nor did one entry in flight with repeats spaced by their bytes.
Answers to requests took up whatever the rest gave way, since nothing stretched the waits before a request is repeated.

**What is left.** An update takes six to eighteen times as long as a wave, since stand-ins still make rival cuts. Smaller values are not traced among over 12. The fix was not run on real processes.

**Four nodes on one shared line.** A model tester had found half of the last release's throughput with 60 KB on 2 Mbit/s. In two further runs of 40 s each, that release finished 38 and 14 updates,
and this build 17 and 13. None failed. So the release has a good mode that this build has not shown, and the cause is not known.

**Measured again.** With [tracers both ways](../tracers-both-ways.md), seeds 0 to 3 take 18, 23, 36 and 22 s. No further fix was tried. `known_issue_largest_values_on_full_links_take_many_waves` shows it.

**Further attempts.** These are the longest updates in seconds, from `stillframe-sim measure` with that test's flags, for seeds 0 to 5. The median was 10 to 13 s in every run. None was kept.

| Change | Seconds |
|---|---|
| None, after [the repeats were thinned](needed-thin-voter-is-flooded.md) | 23, 30, 57, 28, 18, 16 |
| A voter leaves for its link only while rounds are brisk | The same |
| Entries are three queues apart, and not two | 23, 16, 36, 20, 19, 18 |
| They are 1.3 queues apart | 21, 14, never, 23, 18, 14 |

Just before, seeds 0 to 3 took 18, 23, 39 and 23 s, so those fixes may have cost something here. Three queues would slow every fleet on full links, and still misses the test's 12 s.

**Has it grown since 0.4.0?** Not clearly. These are the longest updates of seeds 0 to 23, in seconds. Every update ended.

| Build | The median seed | Mean | Worst |
|---|---|---|---|
| 0.4.0 | 18 | 22.5 | 61 |
| 38aa9b0d | 21 | 23.2 | 51 |
