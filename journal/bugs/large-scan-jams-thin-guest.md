# A large scan jammed a guest's thin line

**Found by** a model tester. A light site scanned four values of 64 KiB. On 200 kbit/s that took 45 s, where the line needs 10. On 64 kbit/s it never ended, and updates failed for over a minute after the client had given up.

| Cause | Fix |
|---|---|
| A guest noticed bytes only when a whole value had come, so it replaced busy links as silent | Each 2 KiB counts, and gateways send TLS records of 4 KiB in place of 16 |
| Until a second view had begun, each hedge doubled the dials, whose handshakes queued behind the first | While any view's bytes arrive, each hedge waits half as long as the race has lasted |
| A poll went on when no client wanted its slots, and every later scan queued behind it | Its view stops 2 s after the last client has left. One that asks again sooner keeps it coming |
| A cancelled gateway still sent what it had handed to TCP | The guest closes the losers of a race that lasted 2 s |
| A gateway hung up if 16 KiB took 10 s to write, or if the guest was quiet for 150 s while it received | Only TCP judges whether the guest takes bytes, and a message either way counts as life |

**Tests.** `large_scan_jams_a_thin_guest` in `tests/open`, and `a_view_that_nobody_waits_for_stops` with the two beside it.

**A regression.** A model tester found that a client which paused for over 2 s between scans then never got a view that took 7 s. Now each view that is given up earns the next eight times the grace.
The test is `a_view_that_is_asked_for_after_it_was_given_up_gets_longer`.

That grace [jammed other clients](abandoned-scans-jam-guest.md).

**Cost.** A long view still shares the line with one rival, since a thin line looks just like a liar that drips. Among four voters, the scan above now takes 17 s and 56 s.
Among seven on 64 kbit/s it took 66 to 103 s, and two runs among 7 and 13 had not ended after 100 s. Most updates timed out meanwhile.

Each of the four tests on a full link in `lying_gateways.rs` fails when its own rule is taken out.
