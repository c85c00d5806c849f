# A flood of handshakes from one address made new clients with the token fail

**Found by** a model tester. Beside 8,000 connections with no token, three of four commands missed their 5 s.

**Cause.** Each connection had its handshake before the next was accepted, so a newcomer waited for the kernel's whole queue.

**Fix.** The node accepts at once, into a line for each address, and the addresses take turns at being admitted and at their handshakes. When 4,096 wait, it resets the newest of the longest line.
The longest wait in the same case is now 0.2 to 1.1 s, on a machine with about three times more work than cores, and none fails.

**Tests.** `a_newcomer_does_not_wait_behind_a_crowd_from_another_address` and `only_a_crowd_is_shed`.

**Cost.** Up to 4,096 more descriptors. A crowd that is reset can dial again at once, which keeps the server's thread busy.

**A first try** took turns only at admission. Connections that are admitted before they speak then send 1,000 hellos together, and a newcomer still waited 1.6 s.
A second admitted one of an address each time that its earlier ones had had a turn, and a newcomer among a busy crowd of its own address waited 3 to 9 s in place of 0.6. It admits 32.

**Left.** No line is cut if its address has shown a token, since a proxy's clients all share one, or if the file limit is lower than the manual asks. Such a flood fills the kernel's queue as before.
A crowd with thousands of addresses delays a newcomer by a handshake for each.

**Shedding such an address too is no cure.** These are new connections beside 8,000 with no token, in one run each on a busy machine.

| The crowd's address | Callers from there | Callers from elsewhere |
|---|---|---|
| Is shed | 40 of 41 failed | None failed, and the longest took 1.4 s |
| Is not | 3 of 5 failed | None failed, and the longest took 4.4 s |

A socket filter that drops only that address's SYNs while its line is full might spare both. It was not built.
