# Leads that make scans wait

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

## A lead that forks

**The problem.** `fork` cost real scans 2.9x for as long as it led, and it was never replaced. Half of the correct voters were shown the losing view, and had to fetch the certified one.

| Option | Verdict |
|---|---|
| Those voters complain | They are a third of the fleet, which is no quorum. Not built |
| Shun the lead on two ballots that conflict | A correct lead that restarts can sign such a pair. Not built |
| Pass on the one losing ballot, which any holder of the certified view can check, and only turn from the lead | Chosen (`e250fdb`) |

A correct proposer's lock only grows, so the join of two of its views weighs no more than the heavier. A ballot's seals name their slots and seqs, so the check needs no batch and no pairing.

Simulated in four regions, 6 s after the lies begin, scan p99 went from 94 ms to 30. Over the first 10 s, with three forking leads in turn, it was 34 to 60. Real processes gave 28 against 20
without liars over 15 s, and 43 against 34 over 30 s on a busier machine.

### The moment of the fork

Real scans later took 2.2x again, and the longest had doubled, to about 135 ms. Traces of real processes showed two causes.

- Voters that had been shown the losing ballot asked for the view, and waited 16 ms for each peer that lacked it too. But they had vouched for the winning wave. They now join
  their last three batches to their snapshot in every way, and take the view that has the certificate's hash (`1b0ced1`). View fetches fell from about 120 a run to none, or up to 8 on a starved machine.
- **That alone did not help:** some nodes still spent 50 ms of processor in the round, where 9 is usual. Without the view a node cannot see the fork, so it checked the proof as a [false call](proofs-against-leads.md#a-false-call),
  once for each of its subscribers. It now checks each call once (`926a01f`).

| Simulated with `--regions 1 --warm-up 0s --span 6s --work 1.5`, four seeds | Scan p99 | Longest scan | Acknowledgment p99 |
|---|---|---|---|
| Before | 31 to 39 | 64 to 78 | 179 to 189 |
| After | 13 to 15 | 27 to 29 | 136 to 145 |

**On real processes the gain in p99 is not shown.** Other work kept the machine busy, and runs without liars gave scan p99s of 96 and 142. Two runs of 30 s after the change gave 35 and 196, and one before it 116.
The run of 35 had 28 in its second half, and its longest scan still took 128 ms.

**A wrong turn.** At first a voter built the view whenever it would have fetched it. Under `mixed`, one row got its certificates a few milliseconds before the ballots, took each view without its seals, and so
wrote the values whole: 743 KB/s against 271. A voter now builds it only if it has voted in that round, or a fetch has failed (`192b0e5`).

**What it leaves.** A lead that only withholds a ballot from a third of the voters costs them a fetch, and leaves no proof. No liar does that.

## A lead that dawdles behind its own heads

[Heads make certificates](certificates-at-heads.md), but the lead appoints them. A liar that did both held each certificate until its next heartbeat. Simulated in one region, scan p99 was 53 against 12.

| Step | Result |
|---|---|
| As it was | Its ballots took about 35 ms, just inside the limit of `pace.rs` |
| A second limit, with 15 ms for work in place of 30, which half of the ballots must meet | All 67 correct voters complained, and the lead stayed |
| Complaints last longer | No change. Not kept |
| A successor calls every voter directly | Replaced after 1.3 to 1.9 s, in three seeds (`ce7ffcd`) |

**The wrong guess** was that voters did not complain together. They did. But the successor inherited the lying heads, and the lead outdated each of its ballots before the call was repeated.

Among 199 mixed liars of 600, successors failed in the same way after other complaints, and scans waited behind their ballots. So a successor now goes direct whenever the lead is alive (`8c59ed5`).
Over the first 5 s, two seeds went from 112 and 293 to 61 and 142.

Seven simulated fleets without liars, slow or short of processor, made no complaint under the second limit.

### Real voters did not complain

Among real processes that liar still cost scans 3.6x, for the whole run. Every correct voter has to complain, and one that was short of processor did not, even by a millisecond. On a shared machine
one of 67 often is, and a stall was remembered for 4.8 s. The simulator did not show it.

A stall now lengthens the limit by four times itself and no longer lifts it, and is forgotten after a second without one (`9a4e5bf`). Scan p99 in three runs of 30 s, in turn with
the release: 73, 74 and 75 ms before, and 34, 32 and 34 after, where no liars give 20.

That commit shortened the memory for every timeout. It is now short only when judging pace: [stalls.md](stalls.md) has the measurements.
