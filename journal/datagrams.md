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
| Noise KK (snow, with ring's AES-GCM) | One round trip, then a key and a counter that any thread can use | The replay window, splitting and the watch on each path are ours |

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
a node made 201 handshakes on average, and sent nothing by a detour.

## UDP against TCP

`scripts/bench/regions` with 32 nodes, each on a link of its own, with telemetry and `--set peers.datagrams=...`. One run of 12 s a
cell, on a machine with a load of 15 to 25. Times are ms, p50 / p99.

These runs had the earlier protocol, whose polls ran on the driver, over standing connections, with retries timed for TCP. So they
show the change of transport alone, and **that gained nothing that one run can tell from noise.**

| Links | Scan, UDP | Scan, TCP | Acknowledgment, UDP | Acknowledgment, TCP |
|---|---|---|---|---|
| 20 ms, no loss | 75 / 89 | 73 / 87 | 206 / 273 | 204 / 271 |
| 20 ms, 2% loss | 71 / 179 | 75 / 165 | 275 / 529 | 293 / 556 |
| 80 ms, 0.5% loss, 20 Mbit/s | 278 / 333 | 281 / 347 | 683 / 875 | 727 / 929 |

## What is left

- All members share one socket, so a member that sends faster than the read thread can read costs others their datagrams.
- Nothing slows datagrams down on a full link. The core's own budgets must.
- A router that keeps the port's number looks like none, so the site behind it sends nothing to keep its paths open.
- A host with several addresses answers from the one that the kernel picks. A peer's firewall may drop that, and the pair uses TCP.
