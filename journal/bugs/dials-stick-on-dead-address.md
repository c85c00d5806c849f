# Dials stuck on a name's dead address

**Found by** a model tester. A public site whose name had a dead or mute address beside a good one kept taking itself for hidden, and the fleet stood still each time.

**Cause.** A link picked the address by its count of failures. Every handshake reset that count, and it did not rise while the link had another connection. A dial that a peer had asked for was made once.

**Fix.** The address at which a member last proved its key comes first. Each dial that reaches no member moves on to an address that its link has not missed, and a requested dial tries every address. While some are untried, a handshake
gets 1.5 s in place of 10, so that the test for NAT still sees the dial.

**Test.** `a_call_is_answered_past_dead_and_mute_addresses_and_the_one_that_worked_stays_first`.

**A bug of the first fix.** A link counted its misses, and used the count as a place in a list that the other lane reorders. A site that had moved was then dialled at its old address again, and took itself for hidden.
A second model tester found that. A link now keeps the addresses themselves.

**Cost.** Where a handshake takes over 1.5 s and the name has several addresses, each but the last is given up once.

**Dropped.** Learning the good address from a peer's datagrams or dials fails on a host that answers from another address than it listens on.
