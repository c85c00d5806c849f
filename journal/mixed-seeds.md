# Seeds that see a voter stay out

**Problem.** Model testers found five stalls in 0.4.0 that over 20,000 seeds had missed. The seeds' faults were too short for a voter to leave the rounds, and no seed had a hidden or a far voter.
Their fleets were so young that a lost entry lapsed within seconds. And the check after the healing began with a further update at every member, which freed any that was stuck.

**Change.** `--mixed` has [such fleets and faults](../docs/dev/testing.md#seeds). Every kind of seed now also waits with no further request, and requires each healed voter to take part in a new round.
A seed's course up to those checks is unchanged. The simulator also ends a displaced node's updates as the server does, and fails if an honest member is displaced.

## Does it find the bugs?

We built the new simulator with the core of a0f60aef (0.4.0). Each seed was matched to its bug by the outline of its trace, and not by applying the fixes one at a time.

| Bug of 0.4.0 | Seeds | How they fail there |
|---|---|---|
| Hidden voters that are away are not called back | 116, 297, 393 | The whole fleet stops for 55 s or more |
| An update that was signed while away never ends | 1888, 2040 | `stall`, while rounds go on |
| A distant voter skips the waves for ever | 183, 226 | `absent`, after it has said that it is back |
| A distant sponsor keeps a voter away | 1238 | `absent`, with three of four still away |
| Peers miss a voter's word that it is back | 2372 | Scans stop for 26 s |

The first 500 seeds showed the first three. The last two are rarer, and we found them by running 110 seeds below 3,000 whose plans had the right ingredients.
The last took `gives_up` and `rest_die`, without which some update opens a round, and that mends the loss.

## False alarms

- A router holds letters until it has a way, so a vote may never be seen on the wire, or be seen after a later one. The checks now see each share as the site gives it out.
- A guest's core gives a second watch no view that it has given already, so none is owed while nothing is written.
- Liars that withhold their values, and vote, can end every round before one correct voter has fetched them (seed 12344). So can a lying cutter that keeps its cuts from one (45062). Its calls finish, and no voter can sign what it has not been sent. The check now requires that such a voter has left neither the rounds nor the waves, then kills the liars, and gives it 5 s to vote.

## Checks that had grown weaker

| Test | Now |
|---|---|
| `no_one_stands_in_when_polls_are_as_slow_as_ballots` | [Cured](bugs/second-cutter-cuts-beside-first.md), and on 24 seeds |
| `it_does_where_values_are_relayed` | On 16 seeds. Others' cuts are lost, so that the cutter stands. Without that, 8 seeds missed the case |
| The updates after a blackout | [Held to the timeout](bugs/last-sites-wait-after-a-blackout.md) in all 12 seeds |
| `a_floods_polls_share_packets_and_its_entries_share_checks` | Over 2 s again, and under the old 40 signatures an entry. It had 47, and has 35 since a copy that waited, or that a gateway sends itself, shares the first check |
| The known issues | Each runs a control. All but `full_processors_finish_nothing` also bound the median update |
| An impatient owner's 15 recipients, on seed 0 | **Not restored.** It has 13 today, but with the same slow members, 9 of 12 other courses reach 15. Its bundles are all lost, so each member rightly tries every source in its row |
| `hostile_light_sites_slow_the_voters_by_less_than_half` | The same bound, over two seeds, and with 14 times the scans among seven voters |

That last test failed by chance in two ways. Among seven voters its p99 was the fourth slowest of 315 scans, and broke the bound in 2 of 8 seeds. With 8,800 scans it is no higher than among calm voters.
And a stand-in's cut may equal the first cutter's. Nodes then differ over its author, and so over the incumbent, and two members cut for a few rounds. Once their cuts differ, updates take a round longer.
Calm fleets have such hiccups too. They are not cured.

## Sweeps

Each ran on the code of its hour, and later changes to the core give the seeds other courses. Plain seeds with over 40 members were left out.

| Kind | Seeds | Core-seconds a seed | Failed |
|---|---|---|---|
| Plain | 0 to 34,999 | 0.34 | 12344, as above, and [seven stalls](bugs/fast-clock-is-drafted.md) |
| `--guests` | 0 to 3,999 | 0.58 | None |
| `--changes` | 0 to 4,999 | 0.47 | None |
| `--rivals` | 0 to 6,499 | 0.28 | None |
| `--mixed` | 0 to 1,249 | 1.25 | [Five are late](bugs/late-mixed-seeds.md) |
| Plain | 35,000 to 50,999 | | 45062 as `absent`, and 48689 as those seven |
| `--mixed`, on a draft of those fixes | 0 to 999 | | 271, 622, 673, 735 and 918 were late |
| `--guests`, on that draft | 4,000 to 5,999 | | None |
| `--changes`, on later drafts | 4,000 to 4,999, and 9,000 to 9,999 | | None |
| `--rivals`, on a later draft | 9,000 to 9,999 | | None |
| Plain, on that draft | 51,000 to 53,999 | | None |
| Plain, with all the fixes | 54,000 to 60,999 | | None |
| `--mixed`, with all the fixes | 0 to 999 | | None |

Every seed that is named in this table passed with those fixes.

These ran on the protocol as of 56e6be73, with fleets of every size. The one later change to the kernel is in a function that the simulator never calls.

| Kind | Seeds | Core-hours | Failed |
|---|---|---|---|
| Plain | 51,500 of the first 100,000 | 5.2 | [25493 is late](bugs/late-call-with-least-caps.md) |
| `--guests` | 0 to 9,999 | 1.8 | None |
| `--changes` | 0 to 9,999 | 1.5 | None |
| `--rivals` | 0 to 9,999 | 0.9 | None |
| `--mutants` | 0 to 13,999 | 2.5 | None |

About one `--mixed` seed in 600 [is late](bugs/late-mixed-seeds.md#still-open).
