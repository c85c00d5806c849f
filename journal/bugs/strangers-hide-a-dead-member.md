# Strangers keep a dead member out of the log (open)

**Found by** a model tester.

**How it shows.** While a stranger sends bad TLS greetings to the peer ports, no log names a member that dies.

**Cause.** `crates/node/src/transport/complaints.rs` logs ten warnings a minute, and those about strangers and members share them.

**Fix.** None has been tried. Strangers could have an allowance of their own.

**Test.** `strangers_hide_a_dead_member` is expected to fail.
