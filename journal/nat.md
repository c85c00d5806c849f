# Sites that can only dial out

## The problem

Every pair of members has to talk, and a site behind a carrier's NAT cannot be dialled. With 2 public sites and 11 hidden ones, status promised four more
failures, and losing those two stopped the fleet.

## Options

Only the last was built. The others were judged by their design.

| Way | Against |
|---|---|
| A hidden member only says that it is slow | Two hidden members still cannot talk. An owner sends to its row, and a restarted node needs answers and shards from a quorum. No wave waits for a slow member, and the word is ignored once a quorum needs them |
| Rework each of those steps to use public members only | Every step gets a second form, and the argument that operations end has to be made again |
| Punch holes | It fails where a NAT draws a new port for each flow, as carriers' do, and values travel by TCP |
| Relay Noise datagrams | Private from the relay, but a shard of large values does not fit in one message, and nothing would pace it |
| Relay whole messages, each with a tag under the pair's key | The relay can read a message, but members see all values anyway. It could also [repeat one](bugs/forwarding.md), at first |

So the protocol still sees every pair connected, and a `Router` beside it makes that true. The core only learns who is hidden, and spares them work.

## How it works, and why

- **A node asks five peers to dial it,** and is hidden if fewer than half of those that promise do. Datagrams cannot tell, since they pass a firewall whenever both
  ends send. Members with the same host in the roster are not asked. A wrong verdict is taken back as soon as the dials arrive. It [cost progress](bugs/one-path.md) until ways were probed.
- **One knock does three jobs.** It says who is hidden, its answer says who is public, and it keeps the path open, by TCP where UDP is blocked.
- **A public member that needs a connection calls for it,** and the hidden one dials. Keeping a connection to every public member would take hundreds.
- **The relay was drawn for each message,** the nearest two times in three. It is now the nearest that [delivers](bugs/forwarding.md).
- **Collectors are the usual ones with the hidden struck out.** A hidden member cannot tell a dead public member from a hidden one, so two nodes may differ
  over one member, and must still agree on the rest.

## Figures

In the simulator (`crates/sim/tests/nat.rs`), with 100 sites in four regions at the full rates, and links and processors without limit:

| Hidden sites | Scan p99, ms | Acknowledgment p99, ms |
|---|---|---|
| None | 28.75 | 143.25 |
| 66 | 28.5 | 144 |

`.ci/checks/networks behind_nat` runs real nodes behind the kernel's NAT. `scripts/bench/regions` has the case `nat` for the same comparison on real processes, which
has no figures yet: its one pair of runs was on an overloaded machine, where updates timed out with and without NAT.

## What is left

- After a blackout, hidden members spend 2.5 s on finding out that they are, and 15 s among 600 ([blackouts](blackouts.md)).
- Knocks cost about 20 MB a month for each pair of a hidden and a public member, at both.
- A block with no public member has a hidden hub.
- Members on one private network that have different addresses in the roster can dial each other, and may take that for being public.
