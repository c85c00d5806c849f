# A region that had fallen behind asked a few collectors for all its views

**Found by** `a_region_that_fell_behind_fetches_its_views_from_many`, whose seed came to give five peers where it wants six. That was first [put down to chance](lateness-makes-work.md).

**How it showed.** After a region of 12 had been unheard for 10 s, one peer got 6 of its 11 requests to outsiders. In a large fleet, such a queue [once took 14 s](../recovery.md#a-region-that-fell-behind-while-it-could-not-be-heard).

**Cause.** When row mates could not help, a node asked those who had shown it the best certificate. They are that round's few collectors, and the same for the whole region.
Only chance spread the requests, as rounds went by between them.

**Fix.** Among over 12 members, a node that is two rounds behind or more picks among the certificate's signers as well. A correct one has at least the round before, which is a gain.
Within one round only those who showed the certificate are sure to have it, so nothing changes there.

**Test.** That test, with its one seed and its limit as they were. Over seeds 0 to 11:

| | Outsiders asked | Most requests to one | Until all are served |
|---|---|---|---|
| Before | 5 to 10 | 2 to 7 | 0.74 to 1.15 s |
| After | 7 to 11 | 2 to 4 | 0.36 to 0.76 s |

**Cost.** A request may need a new connection. Among 144 members with telemetry, the region's longest update was 1.45 s before and 1.47 s after. The fix was not run on real processes.
