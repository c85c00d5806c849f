# A watch at a retired node showed an old view for ever

**Found by** a model tester, on real processes.

**How it showed.** A retired node refused scans with 503 `stopped`, but its watches went on with heartbeats, and it took new ones.

**Cause.** A watch ended only with the node's driver, which a retired node keeps running.

**Fix.** A watch ends between two views once a roster has dropped the node's key, and a new one gets 503 `stopped`. So does `/readyz`, which said `catching_up`.

**Test.** `a_watch_shows_a_retirement_and_ends_at_the_retired_node`.

**Cost.** None.
