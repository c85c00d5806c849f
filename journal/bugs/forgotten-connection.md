# A site without UDP lost nearly 5 s whenever its router forgot its connections

**Found by** a model tester, as a lead.

**How it showed.** One site of four was behind a NAT that passed no UDP and dropped stale packets in silence, and another was down. Each time the NAT's table was emptied, operations took 4.7 to 5 s, and one failed.

**Cause.** Every way from that site is a connection, and each was kept until its data had gone unacknowledged for 4 s.

**Fix.** A connection with a peer that has no session by UDP is replaced after three of TCP's own timeouts in a row (`transport/upkeep.rs`). Those follow the round trip, so a link that is only slow keeps its bulk.
The same operations took 1.9 to 2.8 s.

**Test.** `without_datagrams_a_connection_that_a_router_has_forgotten_is_replaced_before_it_times_out`.

**Cost.** Without UDP, a cut of 2 to 4 s now costs new handshakes. A connection under 10 s old still gets its 4 s, since both ends tell a narrow path by that.
