# A voter's new address stalled a quorum that needed it

**Found by** a model tester. One of four sites was down, and another got a new address five times, at round trips of 150 ms. 61 of 1,044 updates timed out.

**Cause.** Datagrams followed the new address at once, but its TCP connections waited out their 4 s.

**Fix.** When a peer's datagrams leave an address, at either end, the connections with that peer which use it are closed. The end that has moved dials again. In one run, no update then failed, and the longest took 2.4 s.

**Cost.** Two hosts with several addresses can swing between them while all work. So a move within 4 s of the last is left to TCP's timeout.

**Tests.** `a_new_address_is_reported_but_no_new_port_and_no_swinging_between_two_addresses` and `a_node_that_has_left_an_address_replaces_its_connections_at_once_and_no_others`.
