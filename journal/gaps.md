# Filling a wave's gaps

> This entry was written for release 0.1.0. Its idea stands, but the core has been [rewritten with no lead](no-lead.md).

**The problem.** With 199 mixed liars among 600 simulated members, acknowledgments took 2.7 s. A value takes three hops there, so a wave reaches each node
through some 60 relays, and nearly every node lacked part of every wave. All of them turned to 24 heads and the lead, which could not supply them.

**What we saw.** Neighbours hear of a wave through different relays, half a millisecond away. What one lacks, another has.

Figures are simulated scan / acknowledgment p99 in ms, one run each, 2 s after the lies begin. Runs at 216 members use three levels and a budget of 3 MB/s,
which gives the same waves in a tenth of the time.

| Step | 600 members, every lie but the leads' |
|---|---|
| Before (`a32f6dc`) | 153 / 2,483 |
| Ask neighbours, then the head, then the proposer. Find a forged value by its part's hash | 128 / 686 |
| Answer even with nothing, so that the next is asked at once. Cap the wait for stragglers. Space out ballots for scans, of which one liar had forced over 100 a second (`c8cbd64`) | 53 / 371 |

## The lead's own gaps

An entry that the lead lacks costs its owner a wave. The lead first only asked two neighbours whether an offered entry had spread, and left a failed relay:
`swallow` gave 574 at 216. Fetching all that it awaits from neighbours, while it would be waiting anyway, gave 394 (`c8cbd64`). Taking each group from two relays was
not built. It would double the lead's traffic.

The traces also showed a fault that needs no liar. The lead awaited only owners that had been in time. After one early cut that was its own region, so every later
wave was cut early too, and three owners in four were a wave behind. It now also awaits rows that were late as a whole.

## Late or lost

Real machines are late all the time, and nodes took that for lying: they fetched eagerly and changed relays. A gap is now judged once late entries have had time to come,
and a relay is left after two lost waves or four late ones (`87e9423`). That slowed the escape from `corrupt` from 450 to 881, so forged entries count at once, which gave 293
after a longer warm-up. A simulation in which 5% of members pause for up to 250 ms showed no fewer changes of relay (241 and 233). Most left relays that really were slow.

## Other ways in which liars slowed waves

| Lie | Cause | Change | At 216 |
|---|---|---|---|
| `withhold` | A side batch of 70 withheld values was sealed while many voters still lacked them | A side batch takes only a few such values, in turn (`f7448f7`) | 229 / 693 to 48 / 338 |
| `flood-pleas` | That ration kept pleaders waiting, and voters deposed a correct lead | An entry that a voter passes on is not rationed (`f7448f7`) | 47 / 989 to 52 / 356 |
| `bloat` | Only correct owners rested after a large value | Turns follow from the view, and relays enforce them (`f7448f7`) | 45 / 1,736 to 50 / 325, after a longer warm-up |
| `swallow` with `flood-fetches` | A node that was behind stopped judging its relays, so it stayed behind | It goes on, unless it lacks nearly everything (`b768283`) | At 100: 210 / 1,375 to 41 / 267 |
| Any third of the owners set apart | Smaller waves came sooner, and so were smaller still | Pace as if all took part (`b768283`) | At 100 on one machine: 27.5 rounds a second to 12.5 |
| `replay` | An old call brought back old heads | Calls are numbered (`c8cbd64`) | 100 real processes: a scan p99 of 782 to 38 |
| `flood-fetches` | Liars could take all of a relay's places | Five relays owe each member a place (`ce2f6d4`) | |

Preferring those five from the start put 137 Mbit/s on one relay with 199 members dead. Turning to them only after a stand-in has failed gave 82 (`5aedd9d`).

**Still open.** The first wave of large values comes before any view shows them, so liars that alternate small and large values can repeat that stall.
Values just under 16 KiB take no turns.
