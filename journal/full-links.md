# Full links

Seven members on equal thin links flooded them. A quorum outran the other two, which asked for values that were still queued, and so filled the links further.
Pings and shares overtake values, so no timing showed the queue. The figures are simulated: the longest update in a minute, in seconds.

| Change | 2 KB on 0.5 Mbit/s | 64 KiB on 2 Mbit/s |
|---|---|---|
| None | 12.8 | Many never end |
| An owner rests for as long as its entries take to be covered | 5.2 | 62 |
| Instead, a tracer behind the entry measures the queue, which spaces entries and stretches waits | 3.2 | 46 |
| And large entries are traced from the first, and none is signed or repeated while a tracer is out | 3.6 | 12 to 21 |
| And no request is sent while a tracer is out, or repeated within the queue's time | 1.6 to 5.8 | 7.2 to 7.7 |
| And the measure fades slowly | 1.8 to 4.4 | 7.2 to 7.6 |
| And small entries are traced from the first too | 1.0 | 7.2 to 7.6 |

Plain TCP moves a round of these values in 0.5 s and 1.6 s. Larger fleets, whose values travel by relays, [got such a measure later](bugs/large-values-fill-links.md).

## Thin members among many

This is open. A thin member skips the waves and fetches views, and an update waits for up to three fetches: one to sign, one that began too early, and one
that shows it. In the simulated mixed fleet of 600, thin members finish nothing. Polls take about 140 of their links' 375 KB/s, and the waves would take 410.

Two attempts were made, and neither is in. Returning to the waves only after three quick fetches brought the longest thin update among 64 members from 3.8 s to 2.0.
Fetching a view without signatures, from up to eight peers at once, took 0.8 s among 240. Together they did not help among 600.
