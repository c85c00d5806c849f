# Clients that attack a node

## The problem

The [first ledger](stuck-clients.md) counted views and waiting requests. With no token, unread answers to `/openapi.json` on
41 HTTP/2 connections killed a node limited to 512 MiB, and 1,024 pollers of `/healthz` locked everyone out, since none was
ever quiet. Reading the HTTP/2 library showed more that no route ever sees:

- Its tables of streams never shrink, and it remembers 2,048 reset streams, on each connection.
- One byte of a header block can become a field of 100 bytes, and trailers stay for as long as their stream.
- A path in the compression table keeps alive the 16 KiB buffer in which it came, 110 times over.
- One poll reads up to 2 MB and starts 1,024 tasks. Closing the connection frees them only when each has next run.

## Options for memory

| Option | Verdict |
|---|---|
| Fewer streams a connection | 1,024 connections need about 16 each, and clients send 100 before they hear the limit. Not built |
| Count the allocator's bytes around each poll | Exact for the libraries, but values and views are freed on other threads, so the count drifts. Not built |
| Close clients when the process is large | The protocol's own share depends on the cluster, and the allocator frees late. Not built |
| **Charge every request and chunk in one place, and estimate the library's share from frames' heads** | Chosen |

Requests run inside their connection's task, so closing it frees them at once, and nothing else runs until it has. The server
asks for no compression table, and charges for one until the client has turned it off. A cap of 64 MiB let the process reach
218 MiB, so the cap is 48.

## Options for time and places

| Option | Verdict |
|---|---|
| Close a connection after one answer without a token | It races with the page's and a probe's next request, and each return costs a handshake. Not built |
| A thread for strangers | Clients with a token start as strangers, so they would still wait there. Not built |
| Only strangers take turns | Strangers cost a new client at most 0.7 s, but a crowd with a token cost it 7 to over 30 s |
| Each kind takes turns, with equal time | Newcomers got half of the thread, and waited up to 3 s behind strangers' handshakes |
| **The same, with 16 shares for newcomers, and a queue apart for those that send more than a turn reads** | Chosen. Without that queue, writers delayed a writer by 29 s |

## What went wrong

Each of these closed the one working client, among 1,000 hogs that had its token:

- It had waited a second for its turn, and that counted as stuck.
- At the hard cap it was the costliest, at the instant that its view was charged. Cost now goes by the last second's average,
  those that keep sending go first, and an answer that is being read counts for a 64th.
- That discount ended with the view's last chunk, before the chunk was sent: 1 run in 50 on two cores, and then 0 in 100.

## Results

`cargo test --test clients floods -- --show-output`, at node 0 of four with TLS and values of 64 KiB. Crowds are 1,000 to 4,000
connections that come back when closed. The waits are the longest of an update-then-scan, by a client that stays connected
and by one that connects each time. One run each on a shared 32-core machine: the release at a load average of about 50, and
the test build of the new code at about 20. The release has no read-only token, so its readers had the other.

| Crowd | 5caf85b: peak MiB | connected | new | Now: peak MiB | connected | new |
|---|---|---|---|---|---|---|
| nobody | 26 | 69 ms | 93 ms | 29 | 35 ms | 34 ms |
| readers cancel scans | 84 | 3 s | 7 s | 104 | 76 ms | 146 ms |
| readers leave long 404s unread | over 256 | |  | 63 | 112 ms | 204 ms |
| readers leave metrics unread | over 256 | |  | 148 | 91 ms | 271 ms |
| readers leave overviews unread | over 256 | |  | 140 | 66 ms | 153 ms |
| readers leave scans unread | over 256 | |  | 144 | 57 ms | 172 ms |
| readers leave watches unread |  | cut off |  | 113 | 77 ms | 126 ms |
| readers never finish a head | 98 | 201 ms | 494 ms | 54 | 59 ms | 294 ms |
| readers pin buffers | over 256 | |  | 70 | 52 ms | 349 ms |
| readers pipeline scans | 101 | 78 ms | 708 ms | 97 | 53 ms | 575 ms |
| readers poll | 50 | 273 ms | 1 s | 69 | 53 ms | 411 ms |
| readers send many fields | over 256 | |  | 104 | 69 ms | 160 ms |
| readers send oversized heads | 94 | 3 s | 4 s | 118 | 68 ms | 175 ms |
| strangers cancel requests | 30 | 90 ms | 2 s | 89 | 56 ms | 166 ms |
| strangers keep earning 401 | 52 | 126 ms | 857 ms | 63 | 78 ms | 667 ms |
| strangers leave long 404s unread | over 256 | |  | 41 | 54 ms | 284 ms |
| strangers leave probes unread | over 256 | |  | 51 | 53 ms | 190 ms |
| strangers leave the description unread | over 256 | |  | 34 | 53 ms | 144 ms |
| strangers never finish a handshake | 104 | 278 ms | 372 ms | 100 | 60 ms | 228 ms |
| strangers never finish a head | 124 | 128 ms | 226 ms | 52 | 53 ms | 191 ms |
| strangers ping | 58 | 202 ms | 2 s | 105 | 65 ms | 109 ms |
| strangers pipeline | 91 | 151 ms | 2 s | 36 | 61 ms | 131 ms |
| strangers poll health |  | | locked out | 63 | 59 ms | 127 ms |
| strangers redial | 30 | 143 ms | 257 ms | 33 | 62 ms | 360 ms |
| strangers say nothing | 41 | 82 ms | 509 ms | 36 | 40 ms | 300 ms |
| strangers send many fields | over 256 | |  | 41 | 57 ms | 304 ms |
| strangers send oversized heads | 89 | 2 s | 4 s | 114 | 55 ms | 360 ms |
| strangers send tiny requests | 31 | 175 ms | 2 s | 37 | 44 ms | 266 ms |
| the costliest strangers readers and writers at once | over 256 | |  | 160 | 70 ms | 788 ms |
| writers announce values that are too large | over 256 | |  | 134 | 49 ms | 165 ms |
| writers never finish a value | 82 | 779 ms | 1 s | 116 | 87 ms | 291 ms |
| writers send large values | 121 | 317 ms | 1 s | 150 | 1 s | 1 s |
| writers send trailers | over 256 | |  | 78 | 59 ms | 100 ms |

Crowds of 8,000 pollers and of 12,000 silent connections delayed a new client by 0.5 s. With the crowd, four nodes and other
work all on two cores, strangers delayed a connected client by 0.2 s and a new one by up to 2 s: a handshake must be paid for
before anyone knows whose it is. The peaks are resident memory, without the kernel's socket buffers.

## Socket buffers

A memory limit counts them, and the ledger saw only those on the way out. A thousand readers that left scans unread and kept sending took a node to
282 MiB, of which 135 were bytes that it had not read yet. These figures add `ss -m` to resident memory, ten times a second. No run had a real limit.

| Receive buffer, as Linux counts it | Most in sockets, MiB | Most in all, MiB | Verdict |
|---|---|---|---|
| The kernel's choice, from 128 KiB up | 135 | 282 | Over the limit |
| 64 KiB | 51 | 236 | Too close |
| **32 KiB** | 32 | 198 | Chosen. On loopback, 100 values of 64 KiB a second were acknowledged as fast as before |
| Larger once a token has been shown | | | The worst crowds have one. Not built |

The smaller buffer at first made crowds of writers delay a writer by 1.8 s. None could fill a turn's 32 KiB any more, so none went to the queue for those that keep
sending. A turn now reads 8 KiB, and that wait is 0.3 s. What is sent and not yet acknowledged is not capped: that would slow whole views on long links, and loopback cannot show the need.

## Crowds larger than the listener's queue

With 16,000 silent connections that come back when closed, and everything on two cores, a new client's longest wait was as follows. Each row is three runs on a shared machine.

| Change | Load average | Wait |
|---|---|---|
| None. The queue of 4,096 overflows, and TCP repeats a dropped attempt after a second | 42 to 60 | 1 to 2 s |
| The client dials again every 50 ms | 42 to 57 | 0.8 to 1.3 s |
| Also, the ledger keeps strangers by address, where each admission had hashed all 1,024 | 19 to 31 | 0.3 to 0.5 s |

The goal of 1 s is not met for every client and machine. Other clients still wait for TCP. And a newcomer waits for every handshake that is ahead of it. These are the longest
waits among the tests' 17 crowds with strangers in them, on 32 shared cores:

| Node, crowd and client run on | Load average | Connected | New |
|---|---|---|---|
| Any core | 50 to 74 | 0.12 s | 0.88 s |
| Any core, with a second flood beside it (7 of the crowds, for 9 s each) | 60 to 117 | 0.51 s | 2.9 s |
| Two cores | 78 to 187 | 0.46 s | 4.4 s |

| Not built | Why |
|---|---|
| Close a flooding address's connections unread | Behind a proxy everyone has one address, so a wait would become a failure |
| Accept at once, and queue by address in the node | The queue's sockets would then count as the node's memory: 112 MiB of unfinished handshakes |
