# Behind a tunnel that lost packets of 1,280 bytes, a site was ready and every operation failed

**Found by** a model tester, with a line that dropped packets of over 1,240 bytes and sent no ICMP.

**Cause.** Segments were fixed at 1,220 bytes and datagrams at 1,200, and a stall led to nothing smaller. Polls are small, so the site looked well.

**Fix.**

- A connection that stalls while it is young, or while the peer answers datagrams, is replaced by one with packets of 576 bytes (`transport/packets.rs`). So is one for bulk that the peer gives up
  that soon, since a hidden site's peer cannot dial.
- After such stalls with eight peers, or half of them, the node uses that size with all, and its listener offers it. So 600 peers need not each find out.
- When a peer says that it missed a datagram and large ones were sent, a full one is tried. If six go unanswered while small ones pass, both ends send by TCP too (`datagram/quality.rs`).

**Tests.** `a_path_that_loses_only_its_rare_large_datagrams_…`, and `.ci/checks/networks narrow_line`. Real nodes also served at 1,000 bytes behind a NAT, with and without UDP.

**Cost.** The first connections stall for about 2 s, after every start. The smaller size lasts until the process ends, also where a cut or a peer that stopped reading caused the stall. It takes
2.3 times the packets and about 7% more bytes, by reckoning. That is why it is not used from the start.

## The first calls still timed out

Each stall lasted the kernel's 4 s. Among four real nodes, the site's first scan of another's 6 KB value timed out after 4 of 8 starts, and the next update took up to 4.4 s.

**Fix.** A connection is given up after three resends, if the peer answers datagrams and the path has shown neither a queue nor a large segment. A hidden peer is then asked at once to dial again, and shrinks its packets on that sign.

| Build | First calls at a public site | At a hidden one |
|---|---|---|
| Before | 2 of 4 starts had a timeout | 2 of 4 |
| Giving up early | At most 2.1 s | 2 of 4: the request to dial came only after a reset had removed the connection |
| That, but only until this node has shrunk its own packets | 1 of 4 | 2 of 4 |
| Giving up early, and asking at once (**kept**) | At most 2.4 s, also among 16 | At most 2.0 s |

**Test.** `narrow_tunnel_stalls_first_calls`.

**Cost.** A path that loses four tries in a row by chance, before it has carried anything large, keeps the smaller packets too. A hidden peer on 0.4.0 learns only from a full stall, which it gets after two early ones.
