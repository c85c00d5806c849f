# The promises that the audit had not tested

[The first audit of 0.4.0](audit-of-0.4.md) left some twenty rows of [its list](../audit/promises.md) untested, and its hour's run then failed. A second model, which also wrote none of the product, took up both.
It found no lost data and no wrong view or grant. It found five other bugs, three of them in the way that a guest dials, which shares no code with the voters' transport.

## The hour's run failed

On c5adeeee the history held through 90 kills and 46 wipes, and disk use and p99s were level. But the largest voter's median minute was 38, 54 and 53 MiB by thirds, where the limit is 1.15 times the first.
The first guess was noise in the check. The record, read by process, showed this:

| Voter | MiB |
|---|---|
| Never restarted | 26 at the start, 28 to 29 from minute 12 to the end |
| Wiped | 26 to 30 |
| Restarted on its log, after 10 s | 41 to 63 |
| The same, after 36 s | 27 to 41 |
| The same, minutes later | 27 to 37 |

So nothing leaked, and the thirds differed by how many such restarts they happened to hold. Leaving young processes out would have made the check pass, and would have hidden [memory that the node should give back](bugs/memory-kept-after-a-restart.md).
In a short run, restarted voters with `MIMALLOC_PURGE_DELAY=0` matched their peers within a second, which showed that all of it was free. The node was fixed, and the check is unchanged.

A trial of 24 minutes on a8d6f5b9 then held, with 28.4, 29.4 and 30.2 MiB by thirds and a worst minute of 34. The machine's load average was 600 to 1,400.

## What the new runs found

All were seen on 185dbc90.

| Run | Bug | Now |
|---|---|---|
| `firewalls` | Where paths lose packets of over 1,280 bytes in silence, three guests finished 10 calls while the voters finished 6,488 | Fixed |
| `names` | A guest looked its voter's name up at every dial. With DNS down, it was lost once that voter restarted | Fixed |
| `away` | An observer's status page gave a value of 16.5 s an age of at most 81 ms, which was the next value's | Fixed |
| `thin-guest` | A light site on 200 kbit/s never finished a scan of 256 KiB. It asked one voter after another, and their answers shared its link | Eased, and [still open](../docs/limits.md#known-issues) |

These are single runs of that last case. The draft had the change that landed.

| Link | The values need | Before | Draft | Updates fail after a scan is given up, before and in the draft |
|---|---|---|---|---|
| 200 kbit/s | 10.5 s | No end in 100 s, 2.5 MB | 45 s, 1.2 MB | For 60 s, and for 21 s |
| 64 kbit/s | 33 s | No end in 100 s | No end in 100 s | For over 85 s in both |

## The result on 1af5f43e

This is the released code, in the release build. The method is [the first audit's](audit-of-0.4.md#method), with six runs at a time and a load average of about 25 to 150.
Each run was made once, with seed 0. Of 33, 32 held, and `light-sites` failed. The checker named every planted violation, and 2,259 proofs and receipts verified. These are the runs under load:

| Run | Acknowledged updates | Scans | Watched views | Grants | Failed calls |
|---|---|---|---|---|---|
| guests | 928 | 4,518 | 2,029 | 150 | 1,779 |
| power | 2,379 | 10,028 | 2,245 | 265 | 2,444 |
| relays | 2,108 | 5,394 | 3,365 | 255 | 1,178 |
| hidden | 2,428 | 8,952 | 2,080 | 220 | 2,885 |
| joining | 3,983 | 14,561 | 3,314 | 259 | 2,978 |
| crashes | 2,902 | 10,070 | 2,224 | 259 | 1,903 |
| gateways | 1,953 | 5,948 | 1,952 | 125 | 1,225 |
| disasters | 1,958 | 10,097 | 1,611 | 124 | 1,211 |
| echoes | 2,427 | 9,102 | 2,553 | 208 | 1,970 |
| equivocators | 2,214 | 8,593 | 1,873 | 133 | 1,274 |
| polls | 1,449 | 5,502 | 3,166 | 253 | 1,810 |
| host-lists | 3,466 | 12,578 | 2,815 | 275 | 2,465 |
| terms | 3,320 | 12,504 | 2,814 | 429 | 2,997 |
| firewalls | 2,515 | 9,134 | 2,497 | 230 | 1,790 |
| upgrade | 2,114 | 8,490 | 1,935 | 253 | 2,600 |
| thin | 6,190 | 24,224 | 3,449 | 430 | 2,160 |
| away | 13,158 | 42,131 | 9,115 | 611 | 4,753 |

The older audit's quick run and its four scenarios of 40 s held too. The full hour on this commit had not ended when this was written.

**Upgrades from 0.3.0.** Fleets of 16 and 40 on 68297f9 were killed under the recorder's load. `deploy/upgrade` then switched n−f sites, and the rest once those served. A third fleet of 16 was switched while it ran.
They served 1.1 to 1.3 s after the switch, their records broke no rule, and a proof from before still verified. The three scenarios of `audit full --previous` held too.

### Two copies of a light site

In `light-sites`, two copies updated in turn for 60 s, and neither stopped. The run had held on 185dbc90, but the kernel had not changed, and a script forces the same on both commits, four times of four.

A light site signs in the round after the last view that it has checked, and learns of its slot only from the view that acknowledges it. If the copies' views are one round apart, each entry lands just above the other's. So neither ever sees a value that it did not sign.
A voter showed each acknowledged update. In the script, one copy stopped as soon as both scanned or reserved, and only one was granted. So nothing is lost, but the slot alternates between two writers and nothing says so.
It was found after the code was frozen, and is a [known issue](../docs/limits.md#known-issues). The run is unchanged, and so can fail again.

## What else held

- Seventeen mixed runs paired thin voters, racing claims, lower terms and upgrades with liars, NAT, equal values, restores, power cuts and disasters. Two failed by the audit's own mistakes, below.
  One repeated the command of [the stall that was seen once](audit-of-0.4.md#a-stall-that-was-seen-once), and it did not stall.
- With libfaketime, the sites' wall clocks were stepped by up to 20 years under load and faults. Only the observer's ages broke a rule, as they did with no steps.
- Throw-away scripts tried IPv6, a light site with round trips of up to 3 s, and guests that missed 40 changes or had a read-only folder.
  They also filled the caps on claims, and then demoted the site and lowered its limit on values. No claim was forgotten.
- Behind a NAT that forgets idle paths, a light site's first call after 40 quiet seconds took 2.6 s.
- A second process on a guest's folder is not refused if it has another port, since a guest has no `data/` to lock. The pair then counts as two copies.

## The audit's own mistakes

- It verified two proofs against the operator's file while `withdraw` ran, when that file still held a rival of the roster in force. Both verified afterwards. Proofs now wait for the command.
- It left f voters behind at a change of the wire version, beside thin ones, and took the refusal for a stall.
- An earlier correction had made it skip every change of voters beside f thin ones. The run `away` now fails unless it makes such a change.
- The first drafts of the scripted cases found their nodes already started, and so tested no token and no edited roster.
- `new-files` first failed because `init` does not sync `roster.checked`. That file only saves work, so it is left out.

A model that wrote none of these read the first two corrections, and the change that lets the rule `repeat` judge racing claims.
