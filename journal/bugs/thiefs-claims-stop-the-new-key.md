# A thief's claims kept the new key from reserving

**Found by** a model tester. A thief listed 511 pools that did not exist, and the new key never had room. With 116 chosen periods, it closed the next million.

**Cause.** The new key took the list for its own, so the thief's periods became its dropped spans.

**Fix.** Pools that the site has never been in are left out. An earlier key's periods go first when room is short, and leave no span if they may lie ahead. A note among the claims says which they are, and 0.4.0 reads it as a pool that does not exist.

**Tests.** `a_thief_neither_fills_a_new_keys_room_nor_closes_its_future`.

**Cost.** About 18 bytes a pool while such periods are listed. Once one is given up, only the key's doubt covers it.
