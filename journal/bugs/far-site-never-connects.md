# A site whose round trips took over 2.2 s never connected

**Found by** a model tester, who saw operations miss 18 s at round trips of 3.6 s.

**Cause.** A dial was given up after 2.2 s, a handshake after 10 s and unacknowledged data after 4 s, whatever the path. Datagrams passed, so the site was ready, but no value reached it.

**Fix.** Each of those times is now at least three of the round trips that the core's pings show, and nine for a handshake. Liars cannot stretch those.

Four real nodes made three updates each, with a timeout of 45 s. These are single runs.

| Round trip | Before | After: the first updates, and the later ones |
|---|---|---|
| 2.6 s | One first update failed, and the others took 31 to 33 s | 13 to 22 s, and 9 to 13 s |
| 3.6 s | One update finished, and all else failed | 22 to 34 s, and 13 to 17 s |
| 3 s, for one site | Nothing finished there | 32 s, and 3 s |

A scan now takes one round trip in all three.

**Test.** `very_far_site_never_connects`.

**Cost.** While pings take over 0.7 s, a dial into a partition is repeated later, after up to 6 s.

**Left.** An update takes about four round trips, so from 1.25 s on it needs a longer timeout than the default (`known_issue_round_trips_of_seconds_make_updates_time_out`). The first ones also wait for connections.
