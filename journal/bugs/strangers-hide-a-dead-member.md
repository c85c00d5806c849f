# Strangers keep a dead member out of the log

**Found by** a model tester.

**How it shows.** While a stranger sends bad TLS greetings to the peer ports, no log names a member that dies.

**Cause.** `crates/node/src/transport/complaints.rs` logs ten warnings a minute, and those about strangers and members share them.

**Fix.** Warnings that anybody can provoke, by a refused greeting or a failed accept, have an allowance of their own.

**Test.** `strangers_hide_a_dead_member` showed the bug without the fix, and holds with it.

**Cost.** Up to ten more lines a minute.
