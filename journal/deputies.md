# Polls among lying heads

> This entry was written for release 0.1.0. It has been replaced by [hubs](hubs.md).

**The problem.** Polls travelled only through the heads, which the lead picks and audits. A lying lead appoints liars (`censor-scanner`), and a head can spoil polls
while it relays calls well (`twins`). With mixed liars at 600 simulated members, scan p99 stayed at 203 to 325 ms after the waves had been mended. Half the late
polls had met a bad portal, and half were short of a quorum.

| Option | Verdict |
|---|---|
| Voters with late scans depose the lead | Only some regions suffer, which is no quorum. Not built |
| The lead polls its heads | Useless when the lead lies. Not built |
| Any member may relay a question to its row | One liar could make every member do so, at 50 messages each time. Not built |
| Three deputies a row, which follow from the round | Chosen. The cost is at most four times a poll's |

Simulated scan p99 in ms, `mixed` at 600 with seed 0, whose lead appoints liars. One run each.

| Step | |
|---|---|
| A portal turns to the next deputy when a row fails it. A scanner keeps the portal that answered | 141 |
| Deputies may be portals, and a scanner that knows of liars hedges sooner (`ce2f6d4`) | 263, and some nodes stayed behind ([gaps](gaps.md)) |
| With that mended | 145 |
| A deputy gets a trial question first, and is kept only if it brings more (`b768283`) | 102 |

Turning blindly was dropped because with 199 dead every answer is needed, and one deputy in three is dead too.

Deputies were tried one at a time, and a head was judged by one sample. A portal now tries all three at once, and goes by the head's last several samples, which shows one that fails
half of the time. Until it has found a deputy it [asks the voters itself](portal-records.md). The two were not measured apart.

**A scanner that every portal ignores** asks every voter at once. That took `censor-scanner` at 100 members from 374 to 42. On real machines, honest but slow scanners
took the same route, and paid a second of handshakes for it. It now waits as long as those would take ([fleet](fleet.md)).

## The audit of heads

Since replaced: see [bad-shares-and-heads](bad-shares-and-heads.md), and [portals](portals.md) for the order in which a scanner tries them.

- **An idle lead replaced every head five times a second.** It asked who had been delivered lately, and ballots were a second apart. The strikes that this left then kept
  lying heads in place: `delay` at 100 members gave 89 / 488, and 41 / 299 once mended (`ce2f6d4`).
- **Probing harder after a miss** found `skim` heads sooner, from 129 to 43. On real processes it also convicted correct heads, since in ten seconds every share is late once.
  A head is now cleared if it misses fewer than one probe in four (`80b0bc6`).

**Still open.** When the lead lies, and all 71 liars among 216 lie as relays, scan p99 was 221.
