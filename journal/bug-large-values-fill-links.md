# Large values on full links never finish

**Found by** a model, in the simulator. Sixteen members on 2 Mbit/s that all write 64 KiB finish no update in a minute, though a wave takes 4 s. **This is open**, as `largest_values_on_full_links_never_finish`.

**Cause.** Only fleets of up to 12 [measure their links](full-links.md). Beyond that, owners keep three entries in flight, send them again and plead, and voters fetch what is still queued. Members send
over twice what their links carry, and the queues drop the rest.

**Failed attempts.** Neither was kept. The figures are the median / longest update in seconds, for two seeds, and then the KB a second that a member sends with 64 KiB.

| Change | 4 KB on 1 Mbit/s | 16 KB on 2 Mbit/s | 64 KiB on 2 Mbit/s | Bundles, pleas, answers |
|---|---|---|---|---|
| None | 5/21, 7/22 | 15/30, 13/26 | Never | 276, 89, 174 |
| No signing, repeat or request while late bundles still bring new entries | 5/15, 5/16 | 10/26, 14/26 | Never | 187, 108, 125 |
| And on full links one entry in flight, and repeats spaced by their bytes | 4/30, 4/22 | 10/39, 11/24 | Never | 66, 10, 407 |

**What to try.** Answers to requests take up whatever the rest gives way. Their budget is that of the waves, 8.5 MB a second, and would have to follow the link.

**Four nodes on one shared line.** A model tester had found half of the last release's throughput with 60 KB on 2 Mbit/s. In two further runs of 40 s each, that release finished 38 and 14 updates,
and this build 17 and 13. None failed. So the release has a good mode that this build has not shown, and the cause is not known.
