# Why 19 liars stopped every scan

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Among 19 mixed liars of 600 (seed 11, telemetry, 100 Mbit/s a site), the real fleet at `5caf85b` finished no scan anywhere for 1.4 s. Scan p99 was
1,896 ms and acknowledgment p99 3,911. The busiest correct node sent three times its usual bytes, and the load generator ran 400 ms late. So we guessed that correct nodes' own
detours had sunk the machines, as in [fleet](fleet.md).

**In the simulator that guess is wrong. One lying lead splits the votes, and the fleet then sits idle until a timeout.**

```sh
stillframe-sim measure --fleet --telemetry --link-mbit 100 --warm-up 2s --drain 2s --seed 11 \
    --lie mixed --liars 19 --lie-late --span 10s --timeline 250ms
```

This has no scan anywhere for 936 ms, and no update for 1,268. Scan p50 / p99 is 80 / 974 and acknowledgment 828 / 2,122, over the first 10 s of lies.

## The trace

However few liars there are, `mixed` makes the first three leads liars. Here they are 577 (`miscode`), 319 (`fork`) and 120 (`forge`).

| Second | What happens |
|---|---|
| 7.05 | The lies begin. 319 has replaced 577 by 7.35 |
| 8.53 | 319 proposes two views of round 16 that are not comparable, each to half of the voters. Neither can win |
| 8.55 | Every quorum now states a vote in round 16. A scan must wait for a certificate that high (R10), so all scans wait |
| to 9.47 | 319 keeps calling, so it does not seem silent. No voter holds a proof, since a fork is judged against a certified view and there is none. The median driver is awake 4 to 6% of the time, against 20% when calm |
| 9.47 | Voters' needs are overdue, and 120 proposes the join of their locks. It is certified by 9.6, and the scans return |
| to 13.3 | 120 leads. Scans are served, but rounds take 0.6 s and the median update about 1 s, until voters pass on a proof against it |
| 15 | Under a correct lead, scans are back at 76 / 130 and acknowledgments at 410 / 540 to 830 |

The wait is the rule in `advance_follower` for a lead that is alive. By its formulas, a need must first be overdue, which takes an entry about 320 ms. The lead then gets 1 ms a voter, which is 600 ms,
and a patience of about 225. Those 600 ms were put there to keep the machines from a storm of handshakes ([connection-storms](connection-storms.md)).

## Controls

One run each, with the options above and a span of 4 or 5 s.

| Change | Longest time with no scan, ms | Scan p99 | Acknowledgment p99 |
|---|---|---|---|
| None | 936 | 974 | 2,122 |
| Work is free: `--work 0` | 1,205 | 1,232 | 1,681 |
| The 16 other lies, with correct leads | 75 | 153 | 632 |
| One liar: `--lie fork --liars 1` | 978 | 1,032 | 1,661 |
| One liar, and 100 members | 480 | 529 | 983 |
| One liar, and a build without the 1 ms a voter or a new lead's grace | 597 | 653 | 1,211 |

So the stall needs no load and no second liar, and the other 16 liars do not cause it.

**The extra bytes have another cause.** The busiest correct node sends 4.8 MB/s against 2.0 with no liars, and 4.6 with the 16 other lies and no stall. Most of that is
portals' `PollResult`s, which grow from 0.5 MB/s to 3.7 or 4.1. Once one tag is spoilt, scanners ask for each voter's tag singly for a minute.

**What this does not show.** The real stall was half as long again, and we have no trace of it. The simulated machines are nearly idle in the stall, so a load generator that ran
400 ms late is unexplained. The longest update here takes 3.2 s, where 143 real ones passed 5 s.

## What follows

- A stated vote holds up every scan until its round has a certificate. So the bound on how long a round can stay open is the bound on a scan's wait.
- A shorter timeout is not enough: without the 600 ms the stall is still 597. Any voter must be able to finish a split round soon, with no change of lead, or votes must not be splittable.
