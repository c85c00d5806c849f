# The audit of 0.4.0

A model that wrote none of the product [listed its promises](../audit/promises.md), recorded real nodes' clients under load and faults, and checked the record. It found no lost data and no wrong answer.
[A second audit](untested-promises.md) took up the promises that it left out, and its hour's run, which failed.

## The problem

The audit drove only voters, by bare HTTP. Light sites, observers, thin voters, floors, both libraries, NAT, disasters and wire versions were all "Not tested".
Its recorder keys everything by voter and runs in one process. So `audit.mixed` has its own record and rules, and shares only the networks. The price is a second checker.

## Method

[The audit's page](../audit/README.md) has the commands. Each site has its own network namespace, and six clients that update, send late updates, scan, watch and reserve.
A run has two storms of overlapping faults, of 22 s each, or 40 s with thin links. Each is followed by a calm in which every call must succeed, the first with as many voters down as may be.
Fleets had 4 to 16 voters. They ran four at a time on one shared 32-core machine, whose load average was between 40 and 780. The build had no LTO.

## The result on 1d4a5fe5

All 17 runs held, at the first try with seed 0. Failed calls are those that met a fault, or were given up within milliseconds on purpose.

| Run | Acknowledged updates | Scans | Watched views | Grants | Failed calls |
|---|---|---|---|---|---|
| guests | 890 | 4,424 | 1,991 | 121 | 1,764 |
| power | 2,494 | 10,138 | 2,271 | 268 | 2,615 |
| joining | 3,889 | 14,876 | 3,438 | 305 | 3,259 |
| crashes | 2,758 | 9,769 | 2,155 | 255 | 1,992 |
| hidden | 2,213 | 8,943 | 2,169 | 203 | 3,005 |
| relays | 1,913 | 5,293 | 3,464 | 269 | 1,625 |
| echoes | 2,094 | 8,858 | 2,527 | 198 | 2,039 |
| disasters | 1,501 | 9,511 | 1,659 | 119 | 1,426 |
| equivocators | 1,045 | 6,488 | 1,747 | 109 | 1,508 |
| gateways | 1,104 | 5,459 | 1,933 | 118 | 1,215 |
| polls | 927 | 4,900 | 1,854 | 214 | 2,017 |
| thin | 3,779 | 20,409 | 3,297 | 336 | 2,544 |
| upgrade | 1,863 | 8,055 | 1,974 | 231 | 2,729 |

The other four are the scripted `floors`, `withdrawn`, `mqtt` and `refusals`. The checker named every planted violation, and 1,398 proofs and receipts verified.
Four more runs held that paired thin voters with new keys and demotions, with NAT, with liars and power cuts, and with disasters.
So did the older audit's quick run, and four of its scenarios of 40 s: changes among liars, reservations with large views, rivals, and 16 nodes with two liars.

## What else was tried

- About 80 runs on earlier commits and drafts, with other seeds and pairs of faults, broke no rule but `stall`, as below.
- Six runs of a throw-away script changed pools' limits, ratings and periods at random, among new keys, demotions and lost disks, one call at a time. None of about 620 grants passed a limit or a rating.
  Giving back a claim that a replaced key had dropped gets 404, not `dropped`, and the manual now says so.
- A client's floor protects it only until a restored fleet has made up the lost rounds, unless the roster had changed. That follows from the rule, and is now in the manual.
- [A fleet behind NAT](bugs/public-sites-die-together.md#has-it-regressed-since-030) was compared with 0.3.0's.

## A stall that was seen once

On b552512f, before the thin voter was reworked, this command failed:

```sh
python3 -m audit.mixed thin --seed 43 --set "{'voters':13,'liars':2,'gap':.15,'own_disks':True,'faults':'thin thin thin power move'}"
```

The liars told `flood-probes` and `rival`. A voter on a link of 400 kbit/s lost power twice, entered a new roster, and stopped voting before it had caught up. It was still catching up when the run ended, about 20 s after its link had recovered.
The cause was not traced. The same command held once on 1d4a5fe5, which proves little, since the timing does not repeat.

Six runs on each build then aimed a blackout and a change at thin voters, and none stalled after the links recovered. In two of each, no voter stopped voting at all, so that plan was not kept.
On 1d4a5fe5, such a voter first served 10 s after its start at 400 kbit/s, and 25 s after it at 250.

## A withdrawn change

An older script paused three of four nodes while the fourth took a change. It no longer reaches its case: a node now scans before it takes a change, and so refuses this one with no effect.
The run `withdrawn` lets the three answer that scan, and fails their writes of the bid. A change that is stranded so does come into force when its node returns. After `withdraw`, it does not.

Delaying or failing only `fdatasync` did not strand it, even with a power cut, probably because the log is written with `O_DIRECT`. The change then won, and `withdraw` rightly said so.

## The audit's own mistakes

- With f voters on thin links, it re-keyed one more, and took the node's refusal for a stall. Thin voters now count among the f there.
  One of those nodes said that it had lost its quorum while it served its clients, which would mislead an operator.
- Its planted wrong id was sometimes in only one answer, and so broke no rule. It is now given to two views.
- A trial of `hour` for six minutes failed. The logs were still filling to their 31 MiB, and update p99 rose from 108 to 278 ms as other work took the machine. It now reports the machine's load and syncs too, and its limits are unchanged.
