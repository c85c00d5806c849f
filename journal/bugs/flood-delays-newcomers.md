# A flood of handshakes from one address made new clients with the token fail

**Found by** a model tester. Beside 8,000 connections with no token, three of four commands missed their 5 s.

**Cause.** Each connection had its handshake before the next was accepted, so a newcomer waited for the kernel's whole queue.

**Fix.** The node accepts at once, into a line for each address, and the addresses take turns at being admitted and at their handshakes. When 4,096 wait, it resets the newest of the longest line.
The longest wait in the same case is now 0.2 to 1.1 s, on a machine with about three times more work than cores, and none fails.

**Tests.** `a_newcomer_does_not_wait_behind_a_crowd_from_another_address` and `only_a_crowd_is_shed`.

**Cost.** Up to 4,096 more descriptors. A crowd that is reset can dial again at once, which keeps the server's thread busy.

**A first try** took turns only at admission. Connections that are admitted before they speak then send 1,000 hellos together, and a newcomer still waited 1.6 s.
A second admitted one of an address each time that its earlier ones had had a turn, and a newcomer among a busy crowd of its own address waited 3 to 9 s in place of 0.6. It admits 32.

**Left.** No line is cut if its address has shown a token, since a proxy's clients all share one, or if the file limit is lower than the manual asks.
A crowd with thousands of addresses delays a newcomer by a handshake for each.

**Shedding such an address too is no cure.** These are new connections beside 8,000 with no token, in one run each on a busy machine.

| The crowd's address | Callers from there | Callers from elsewhere |
|---|---|---|
| Is shed | 40 of 41 failed | None failed, and the longest took 1.4 s |
| Is not | 3 of 5 failed | None failed, and the longest took 4.4 s |

## Holding a crowd back in the kernel

Once 1,024 of an address wait, a socket filter now drops its SYNs until half have been heard. TCP tries those again by itself, and the kernel's queue stays short. This is the same flood on four busy cores, for a first version of the filter.

| The crowd's address | Callers from there, before and after | Callers from elsewhere, before and after |
|---|---|---|
| Has shown no token | 63 of 63 failed; 3 of 5 | The longest took 1.2 s; 0.2 s |
| Has shown one | 2 of 4 failed; the same | 1 of 5 failed; none of 83, and the longest took 0.2 s |

**Test.** `only_a_crowds_connections_wait_and_only_until_its_line_is_short`.

**Cost.** In a burst of over 1,024 connections from one address, the rest wait a second or more.

**Still open.** A caller from the crowd's own address, as behind a proxy, still waits with it, and neither shedding nor the filter helped. It shows its token only after its handshake, so until then nothing tells it from the crowd.
The filter also needs Linux, and open files for a line of 1,024.
