# A restarted node never mustered

A model tester found it in the simulator, with a liar that makes up seals at random, and wrote the fix. It takes split ballots, but no lie.

**How it showed.** With one member down, a restarted one stayed in `CatchingUp`, and the fleet had no quorum for good.

**Cause.** Before it had a horizon, the node stopped asking a member whose lowest answer was at or below its snapshot. But a muster uses that member's last answer, which may name seals that no one shows any more.

**Fix.** It goes on asking a member for as long as it cannot cover the last answer.

**Test.** Seeds 401, 678, 1419 and 2020 of `crates/sim/tests/sealsmith.rs`.

**Cost.** A few more inquiries until the node has a horizon.
