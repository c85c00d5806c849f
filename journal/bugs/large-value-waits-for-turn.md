# A large value waited past the timeout for its turn, on idle links

**Found by** a model tester, with no fault. Among 40 nodes with four small updates a second, an update of 64 KiB timed out.

**Cause.** Turns are counted in rounds, and rounds come only with news. The way out opened after 300 ms without a round, and each round began that time anew.

**Fix.** A node adds up how long its last sixteen or so waves stood without an entry. Once that is as long, owners sign and relays spread out of turn. Under a steady load it stays near zero.

**Test.** `a_large_value_does_not_wait_for_its_turn_on_idle_links`: 4.9 s without the fix. In the tester's script the longest took 0.39 s.

**Cost.** For some rounds after a quiet spell, large values take no turns. A second model tester found more on round trips of 60 ms: with twenty owners of 64 KiB, small updates take about 5 s, where they took up to 2
and a third of the large ones timed out. [Its fix](turns-follow-unshared-measure.md) replaced this one.

**Dropped.** An owner that asks for rounds still needs up to 48 of them, and makes the whole fleet write.
