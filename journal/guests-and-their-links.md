# A guest's links: dead, lying, thin and narrow

These faults were all in how a guest chooses and keeps its gateways. The tests are in `crates/sim/tests/lying_gateways.rs` and `crates/node/src/guests/routes.rs`.

## A light site finished no scan for a minute

Seed 5186 with `--guests` showed it on 185dbc90. The site's connections to all three correct voters had died without a word. A dead link gave way only when there was no room for another.
The fourth voter lied and was hung up on each time, so there was always room, and the site dialled only that liar from then on.

Now a voter whose link has been silent for 4 s gets a new one when its turn comes again.
We first suspected the seed's lie, `phantom-vote`, since no correct gateway polled. They had never got the ask. On a13ffee7, seeds 5,000 to 7,999 pass with `--guests`.

## What a lying gateway could cost

| Lie | Before | Now |
|---|---|---|
| Large values in every cell | 64 KiB in each slot and each annex, chosen or not | Only chosen slots, and only what any roster so far can have allowed there |
| A heap of false bytes, and then silence | Each byte put the next gateway off: 195 s for 650 MB, by arithmetic | Only as many count as the guest holds of those slots, and 1 MiB more |
| A view that begins again and again | It filled the link for as long as the job lasted | The guest hangs up |

The bound is a true view's: about 40 KB for 20 light slots, and 59 MB for all of 600 voters and 9,400 light sites with no pools. A guest has three jobs, each of which takes views from two gateways at a time.
We did not use the present roster's limits, since a value outlasts them. The thin voter had allowed 32 MiB beyond those, which a true view could pass after 600 demotions. It now shares this bound.

## A view that fills the link for seconds

The audit had a light site on 200 kbit/s scan four values of 64 KiB, which takes 10.5 s at the line's rate. The scan never ended: each gateway seemed late, so more were asked, and each gave way to the next.
Now the view that has come furthest keeps its link. It shares the line with one rival, which gets half as long as the race has lasted.

That was only a partial cure. The audit's scan took 45 s and 4.4 times its bytes, and at 64 kbit/s it did not end in 100 s. [The rest](bugs/large-scan-jams-thin-guest.md) came later.

## Tunnels and DNS

| The audit's fault | Before | Now |
|---|---|---|
| A path silently loses packets of over 1,280 bytes | Three guests finished 10 calls in 70 s | The run holds. Guests offer the voters' segment size, and 536 bytes after four connections have brought no full packet |
| DNS is down, and the voter or the guest restarts | The guest never found a voter again | It first tries the address at which that voter last proved its key, which it keeps in `data/addresses` |

A guest now also [looks up the voters that it has not dialled](bugs/guest-needs-dns-for-next-voter.md).
