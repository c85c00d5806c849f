# Pooled connections kept every new one out

**Found by** a model tester, in a change since 0.5.0. 1,024 clients each called once a second over a connection that they kept open. A new connection then had no answer in 20 s, even from `/healthz`.

**Cause.** To [gain updates in an overload](../overload-measured-again.md#what-each-change-gained), a connection that had been used twice kept its place for 1.5 s of quiet, and not 250 ms. None of those clients was ever quiet for so long.

**Fix.** The change is undone. Its gain had shown on only one of two machines.

**Test.** `ledger::tests::a_connection_that_calls_once_a_second_gives_way_to_a_newcomer`.
