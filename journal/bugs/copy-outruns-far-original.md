# A copy near the fleet signed before an original on a slow link could stop it

**Found by** a model tester as a lead, and then shown on real processes with `stillframe-network`.

**How it showed.** The original had a round trip of 1 s to its peers, and the copy one of 10 ms. In 2 tries of 8 the copy signed: once it acknowledged 24 updates, and once both stopped.
With 1.5 s it signed in 4 tries of 4, and after the fix in none of 10. With 600 ms it never did, nor with both far away, since the copy is then slow to catch up too.

**Cause.** The exchange takes the original's next poll and about three of its round trips, and the copy waited 3 s whatever those were.

**Fix.** A peer times each handshake, and hands that back with the card. The wait is 2 s and four times the median of those, from 3 s to 10 s.
With the median, liars cannot lengthen it once a quorum has been met, and nothing shortens it below 3 s.

**Tests.** `a_process_waits_longer_for_one_that_most_peers_found_far_away` and `both_ends_of_a_handshake_learn_its_round_trip_however_long_one_was_down`.

**Cost.** 4 bytes in a hello. After a reboot, a site whose round trip is over 250 ms waits longer for its first update: 4.4 s with 600 ms.
So does one whose last process was too busy to shake hands quickly.

**Left.** It is still a wait. An original that is paused, or whose link has become much slower since it was met, can miss it.
