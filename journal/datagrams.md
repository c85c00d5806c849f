# Small messages go by UDP

## The problem

Nine tenths of a scan was its poll, and the poll waited for five driver threads that were busy with waves. It needed a thread and a
socket of its own. Shares, seals and certificates now also go straight between any two members, and the roles move every round. With
TCP that means a handshake on the path, or a connection for each of 180,000 pairs, and a system call for each message.

## Options

| Way | For | Against |
|---|---|---|
| TLS over TCP, one more connection a pair | Passes every firewall. It exists | Two round trips for a new pair, 600 sockets a node, one call a message. A lost packet holds up those behind it, and a lost last one waits 200 ms |
| QUIC datagrams (quinn) | Standard, with the same certificates and with migration | Each connection has its own state and timers behind one owner, so two threads cannot send alone. Each burst draws acknowledgments, and is paced and limited for each peer. Datagrams are not split |
| WireGuard (boringtun) | Nearly this design | It carries IP packets, renews every session in use each two minutes, and refuses a peer whose clock went back |
| A keyed hash or a cipher under the pair's static key, with no handshake | Nothing to open | No forward secrecy, and nothing stops a replay after a restart |
| Noise KK, [since replaced by NNpsk0](blackouts.md) (snow, with ring's AES-GCM) | One round trip, then a key and a counter that any thread can use | The replay window, splitting and the watch on each path are ours |

The first and the last were built. The others were judged by their design, and not measured.

## How it works, and why

- **A hello has a tag under the pair's static key,** so a stranger costs one hash, and no cookies are needed.
- **A session counts only when data has come by it.** So a replayed hello breaks nothing, and no clock has to be right. The time in a
  hello only decides which of two budgets pays for the reply, so that replays cannot spend a member's own.
- **The handshake carries TCP's greeting,** so twins, differing rosters and a member's progress through the rosters are noticed
  alike. A hello may be repeated for minutes. If its greeting no longer holds when the reply comes, the handshake starts again.
- **Each datagram says whether its sender has heard from the recipient.** Merely hearing from a peer would not show a path that is cut
  one way, and acknowledgments would double a hub's datagrams.
- **A silent path is still used,** besides TCP, so it works from the moment that it heals.
- **Dials to silent peers are rationed.** After a cut every node finds hundreds silent at once. A dial that succeeds earns nothing,
  since it would after a cold start or under overload too. It earns more only if the peer is still silent 1.5 s later.

Two first attempts failed their tests. One spare budget for all handshakes was drained by replays, which starved a member that
restarted often. And most handshakes of a cold start crossed, until a node began to wait for one that the peer had started.

## Cost

`cargo test --release -p stillframe-node cost -- --ignored --nocapture`, for one node and 600 peers on loopback, where sending
includes the kernel's delivery. The machine had 32 cores and a load of 40.

| | To send | To receive |
|---|---|---|
| 100 bytes | 6.7 µs | 2.5 µs |
| 1,100 bytes | 7.1 µs | 3.3 µs |
| 16,000 bytes | 71 µs | 29 µs |

A handshake takes 0.83 ms at its two ends together. A datagram has 34 bytes besides its message. In a cold start of 200 processes,
a node made 202 handshakes on average, and offered 4 messages to TCP.

## UDP against TCP

The `cellular` case of `scripts/bench/regions` with 32 nodes and `--set peers.datagrams=...`, and with `stillframe-network` given
`--cellular-round-trip 20ms --cellular-mbit 1000` and the loss. Each cell has two runs of 12 s, on a machine with a load of 18 to 33.
Times are ms, p50 / p99.

| Loss | Scan, UDP | Scan, TCP | Acknowledgment, UDP | Acknowledgment, TCP |
|---|---|---|---|---|
| None | 48 / 93, 46 / 55 | 46 / 54, 50 / 67 | 201 / 355, 145 / 226 | 134 / 182, 158 / 225 |
| 2% | 47 / 138, 47 / 138 | 67 / 92, 71 / 142 | 262 / 461, 270 / 518 | 249 / 405, 320 / 618 |

Without loss, the runs differ more than the two ways do. With loss, UDP keeps the median scan where it was, and TCP adds 20 ms to it.
The slowest scans gain nothing, probably because a lost poll waits for the scanner's retry, while TCP on a busy connection repairs
a loss in a round trip. At this size every pair keeps a connection, so the runs do not show what TCP's handshakes cost a large fleet.

With the earlier protocol, whose polls ran on the driver, one run a cell showed no gain from the transport alone: scans took 75 / 89 by UDP
and 73 / 87 by TCP, and with 2% loss 71 / 179 and 75 / 165.

## What is left

- All members share one socket, so a flood costs the others their datagrams. They then [turn to TCP](bugs/lossy-udp.md).
- Nothing slows datagrams down on a full link. The core's own budgets must.
- A router that keeps the port's number looks like none, so the site behind it sends nothing to keep its paths open.
