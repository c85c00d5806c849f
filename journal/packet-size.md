# Paths that lose large packets

## The problem

Tunnels and cellular networks often drop packets over some size, and the ICMP that should say so never arrives. Handshakes and pings
pass, so the site looks healthy, and every update fails. Linux recovers only with `tcp_mtu_probing`, which is off by default and
cannot be set for one socket. With it on and an 80 ms round trip, our 4 s limit on unacknowledged data closed the connection first.

## Options

| Way | Cost |
|---|---|
| A longer limit, and tell operators to set the sysctl | Wrong by default, a stall on every new connection, and slower healing after partitions |
| Small segments after a stall | 4 s or more for each link, and a large fleet keeps making new ones. A site that only dials out never learns that the other way is stalled |
| Small segments always | Fifty times the packets on loopback, and seven times with jumbo frames |
| Small segments unless the links have jumbo frames | A fifth more packets on ordinary links, and 0.7% more bytes. No stall |

We took the last, with QUIC's assumption that a path carries 1,280 bytes. The costs in the table are reckoned, not measured.

TCP fixes the segment size in its first two packets, and a listener cannot choose it for each peer. So the end that dials decides.
Its first connection shows whether either end has an ordinary link. If so it dials again, which costs one round trip in the
process's life. Between two ends with jumbo frames, the second option remains as a fallback. A partition does not set that off,
unless it begins within seconds of the handshake.

`.ci/checks/networks` drops all packets over 1,400 bytes at one of four sites, 80 ms apart. Before, the first update there failed, with
and without probing. Now none does. Paths that carry less than 1,280 bytes [came later](bugs/narrow-tunnel.md).
