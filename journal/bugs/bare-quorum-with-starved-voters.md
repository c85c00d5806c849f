# A bare quorum with starved voters stalled

**Open.** On the fleet, 199 of 600 nodes of 1d4a5fe were killed under load. That leaves one voter to spare, so every round needed two machines that were starved of processor time.
From 4.8 s after the kill, no update finished anywhere for 4.5 s, and no scan for 3.8 s. One round was waiting for its certificate. Of the run's updates, 16% timed out. No answer was wrong.
Runs of drafts on other machines had had no failure, and acknowledgment p99s of 1.0 to 1.6 s.

**The cause is not known.** The run has no trace. We suspect the wait before a second vote, which is two steps unless a collector says that the votes are split.
A starved voter's steps follow its own late timers, and can last two seconds each. Both rules are newer than the drafts that passed.

**The simulator did not show it.** We ran seeds 0 to 23 of
`measure --fleet -n 122 --dead 40 --work 1.5 --work-spread 12 --pauses 3 --pause-max 120ms --settle 2s --span 12s`.

| Build | Longest time with no scan, s | Update p99, s |
|---|---|---|
| e0be7b1, before both rules | 0.2 to 8.9 | 3.1 to 11.5, and over 1% never finish in ten seeds |
| 1d4a5fe | 0.1 to 0.9 | 1.9 to 4.5 |
| That, with the wait cut to 500 ms (5673b2e7) | The same | The same |

So the bound was not kept. The next step is a traced fleet run in which two machines are starved on purpose.
