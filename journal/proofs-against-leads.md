# A lead that only some voters have caught

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Among 100 real processes, `bad-share`, `garble` and `twins` were each within twice the calm p99 in some runs, and at three to six times in others. We took that for the host's noise, and
then for a regression. A log of every call showed one difference: **in most bad runs the first lead was a liar.** These lies are not a lead's, so it is one by chance, in a run of three.

With f liars every correct voter is needed, both by the lead and by its successor. So the worst state is a split, in which some voters have caught the lead and no longer read it, while the rest still
follow it. Each of the three lies led there by another way.

Simulated figures are scan / acknowledgment p99 in ms, from `measure --regions 1 --warm-up 0s --span 6s --work 1.5`, where no liars give 12 / 126.

## A penalty that only one voter applies

The lead's own share goes to its row's head, which found it bad and shunned the lead for a second. That cut the row off. The lead replaced the head, and the next did the same. Each tally then
needed a repeat, until the row ran out of new heads.

No one else can be shown a bad share, since nothing proves who sent it. So the head now ignores only the lead's shares (`96da663`). The one seed of four with a lying lead went from 30 / 485 to 13 / 140.

## A false call

`garble` signs calls that hold a damaged certificate or seal. Those who got one shunned the lead. The others had voted for its ballot, so all scans waited, and they refused the successor for 400 ms.

| Option | Verdict |
|---|---|
| Complain when a vote stays uncertified | To spare correct leads the limit would be 175 ms or more, not much under the present one. Not built |
| Follow a complaint that f+1 voters make | Liars and one unlucky voter could then depose any lead. Not built |
| Let a successor follow the voters into their round while its own wave is open | Kept (`afdc527`), since it could win no other. It did not help here: the worst seed went from 208 / 442 to 426 / 623 with it and the other small changes |
| Pass the signed call on, as with [a fork](forks-and-slow-leads.md) | Chosen (`8ca57a7`) |

Of twelve seeds, three had long stalls: 137 / 502, 121 / 260 and 426 / 623. They became 27 / 235, 26 / 206 and 43 / 300, and the other nine hardly changed.

Checking such a proof takes up to five pairings. So a node takes one only from the peers that it relays to, and from each only until it has been mistaken once in the term. It is not shunned for that, since a
correct peer's proof of a fork may be out of date when it comes.

## A lead that has equivocated

A proven equivocator was no relay, head or portal, but could still lead. Under `twins` two processes then proposed in one term, each to half of the voters, and lying successors did the same in turn. In one traced
run that lasted 2.7 s. Voters now pass the proof on and turn from such a lead, and serve no such successor (`0c3d0ce`). In three traced runs the first successor took over.

**What it leaves.** A twin signs nothing for its first two rounds, so the split lasts 0.3 to 0.5 s before there is a proof. The two processes' calls have unrelated serials, and a pair of those would show it sooner. That needs a
new message. Not built.

## Real processes

Scan / acknowledgment p99 over 30 s, in three runs each, in turn, on an otherwise idle machine. `830b409` has all of the above but the last change. It also repeats a call at once when another was won only by going around
the heads (`1e89970`), which we did not measure alone. The release's first runs were on a starved host.

| | Release `03670c7` | `830b409` |
|---|---|---|
| No liars | 37 / 234, 20 / 143, 20 / 145 | 21 / 147, 20 / 143, 21 / 146 |
| `bad-share` | 51 / 516, 31 / 361, 34 / 191 | 32 / 188, 29 / 184, 28 / 184 |
| `garble` | 42 / 262, 48 / 532, 39 / 227 | 67 / 250, 41 / 226, 39 / 242 |
| `twins` | 55 / 311, 37 / 173, 40 / 168 | 42 / 183, 66 / 379, 38 / 170 |
| `silent` | 37 / 319, 31 / 203, 33 / 187 | 35 / 212, 33 / 218, 30 / 215 |
| `mixed` | 48 / 295, 39 / 236, 38 / 233 | 39 / 235, 38 / 258, 39 / 273 |

`garble`'s scans are no better, and acknowledgments under `silent` and `mixed` may be a tenth worse.

**Why `garble` and `twins` have no margin.** Their scans take 1.6 to 1.8 times the calm p99 even once the liars are known. Calm nodes already use 14 of the machine's 32 virtual cores, in bursts. Under these two lies
each correct node sent twice the messages and used a quarter to a third more processor, in one run each on a busy host, and the liars' own work falls on the same cores. A profile showed no one cost to remove.

A trace of `garble`'s later seconds shows where its scans wait. Every correct vote is needed, so a ballot takes 15 to 18 ms in place of 10, and a scan that meets one waits for all of it. Scanners take that for a late portal, and send 1.6 polls
a scan in place of 1.0. At the node, scan p99 was 28 ms against 15. Among simulated `twins`, voters in one seed still answered twice the usual questions after 12 s. We changed nothing for either.
