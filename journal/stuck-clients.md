# Clients that hog a node

## The problem

Clients share a process with the protocol. Idle connections use the descriptors that peers need, and a client that stops
reading keeps its view in memory. Both were seen with the caps taken out: under `ulimit -n 1024`, 2,000 idle connections
left the node unable to answer `/readyz`, and 200 clients that never read kept 200 views of 2 MiB.

## Options

| Option | Verdict |
|---|---|
| Refuse connections past a cap | Keeps the node up, but the hogs then lock out the dispatcher. Not built |
| Close whatever is idle or stalled for some seconds | Bounds nothing in those seconds, and cuts off a harmless paused `watch`. Not built |
| **At a cap, close whichever has gone longest without progress** | Chosen: it does nothing until a cap is reached, and a working client is the last to go |

One ledger counts each connection's requests, unsent chunks and views. A view counts once however many hold it.
[Hostile clients](strangers.md) later took more than this.

## Results

`tests/clients/crowds.rs`, on a real node under `ulimit -n 1024`. Throughout, one client keeps working, and afterwards a new
client and a restarted peer get in.

| Crowd | Growth of the node's peak memory |
|---|---|
| 2,000 connections that send nothing, or one request | 12 MiB |
| 200 that ask for 350 KB views, by scan or by watch, and never read | 34 MiB |

The second row is the same without the cap on memory, because views that small cost little and chunks are made on demand.
The cap matters for large views: of those 200 views of 2 MiB, at most 33 are kept.

## What went wrong

The first ledger took a burst for a hog. When 1,000 scans of 64 KiB values on one connection were answered at once, their
first chunks passed the hard cap, and a client that was reading as fast as it could was closed. Since 4c5341f a connection
is sent 32 answers at a time, and chunks shrink to 8 KiB while memory is short.
