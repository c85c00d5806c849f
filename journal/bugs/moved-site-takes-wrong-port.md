# A site that moved between shared hosts could not listen, or took a neighbour's port

**Found by** a model tester, on real processes. The fix for [unsubmitted changes](unsubmitted-change-shuts-out-site.md) caused it.

**How it showed.** The site got its file before `submit`, and started on its new host. Its old port was a resident's there. Whichever started second exited with `cannot listen`.
An old key also took the port of its own unsubmitted replacement.

**Cause.** The site took its old port on whatever host it was. Only the later port was checked against the neighbours', and a clash dropped it altogether.

**Fix.** `crates/config/src/listening.rs` asks which of the two hosts is this machine. If it cannot tell, the site takes only a port that is no one else's on either.
It takes the later one once the move is in force. An address that comes with another key is not its own.

**Tests.** The unit tests there, `a_site_that_moves_between_shared_hosts_takes_only_its_own_port` and `an_old_key_leaves_the_port_of_its_signed_replacement_alone`.

**A bug of this fix,** found by a second model tester. A site behind a router, with a move to its own private address, took itself for moved and left its forwarded port. With four such sites a fleet stayed down after a blackout.
It now takes both ports, unless the old one is a neighbour's (`a_site_whose_later_address_is_its_own_may_still_be_behind_its_router`).

**A bug of that one,** found by a third. A site that moved from IPv4 to IPv6 on the same port took both, but the second cannot be bound beside the first. It said that it was ready and refused connections,
so one more failure stopped a fleet with two public sites. Wherever one of the two addresses covers the other, the site now listens at the wider alone (`a_site_that_keeps_its_port_listens_for_both_kinds_of_address`).
The tester's script fails before this and holds after it.

**Cost.** A start with such a file may look up two names. A site that cannot tell its host, and whose ports both clash, only dials out until the move is in force, or until its next start if the move is withdrawn.

**Not used.** Changing ports whenever a node follows its move: the usual mover is still on its old host then.
