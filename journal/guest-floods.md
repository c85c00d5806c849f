# Floods of light sites

**The problem.** When 200 light sites sent every ask to all 31 voters, the voters' p99s were [four times calm](guests.md) or more. The simulator charges nothing for a gateway's work, so its test passed.

| Change | Gain by itself, simulated among 16 voters and 40 flooding sites |
|---|---|
| A budget that has run out is left to grow for 100 ms, so what waits for it leaves together | About 18,500 polls take 1,512 messages, where they took 16,783 |
| All copies of an entry share one check of its signature | 202 entries cost 9,437 signatures, where they cost 18,029 |
| A gateway's thread gets a twentieth of a core, and not a fifth | Not measured |

We did not lower the gateway's priority further, since it shares a lock with the read path.

These are the cases of `scripts/bench/guests`, in three runs of 6 s on a quiet 32-core machine, with a timeout of 2 s. The voters had 16 of the cores. Pairs are their scan / acknowledgment p99, in ms.

| Light sites | First run | Second | Third | A voter's cores |
|---|---|---|---|---|
| Are idle | 9.7 / 81 | 9.5 / 70 | 9.3 / 66 | 0.20 to 0.21 |
| Flood, before | 140 / 1,168 | 34 / 516 | 109 / 916 | 0.40 to 0.45 |
| Flood, after | 21.8 / 164 | 15.4 / 118 | 13.8 / 109 | 0.29 to 0.30 |
| Equivocate, after | 14.1 / 102 | 10.6 / 82 | 11.1 / 85 | 0.26 to 0.28 |

The first history of the flood before the changes failed its check, and its report was not kept. Timeouts in the warm-up would explain that. All the others passed.

A flood still costs 1.5 to 2.2 times calm, where the aim is 1.5. Equivocation costs 1.1 to 1.45 times. An earlier run of it had shown nothing, because the hostile sites stopped with an error.
`.ci/checks/guests` now checks that they run to the end and are all convicted.
