# Leads that testers left after 0.5.0

Model testers tried the release, and then its fixes. Their finds are in [bugs/](bugs/README.md). These suspicions have no script yet. "Seen" ones showed once or twice, and the rest come from reading the code.

## Answers that could be wrong

- Demoted sites keep their voting keys, so followers can hold a quorum of an earlier roster's. The manual lets any number of followers be hostile.
- A lower `--ahead` or `--periods` weakens the check of a later `--free-from`.
- A cancellation at a full list may be pushed out by later ones, and 0.5.0 ignores one that is listed under a hash.
- A paused copy of a follower writes itself a sound log (H18) after its original has voted. The tester found no harm within f faults, and the fleet stalled in two tries beyond them.
- A site that a restart retires starts as an old voter until `begin` has run there.
- An archive that was away may mark a correct site `doubtful`. A liar that erases its list just before it is caught may get no such mark.
- `history values` checks only checksums, and not each view's certificate.
- A follower that 0.5.0 moved gets its old region back if it becomes a light site again.
- After going back to wire version 8, two takes at one seq count as an equivocation. A plain fix would have new nodes ban correct peers of 0.5.0 that pass such a proof on.

## Memory and crashes

- Releases now check for overflow in the kernel, in bids and in totals. One that a liar can cause would stop a node. 33,000 calls with extreme numbers caused none, and no lying node was tried.
- A sponsor keeps the asks of up to eight lying voters at any length, and the queue between threads charges a datagram by its length on the wire.
- A feed's room counts values and not cells.
- The clients, and the files that `verify` and `roster` read, have no budget for decoding. No tester has sent hostile messages against the nodes' budget.
- Sites that together change very many periods can make an archive lag, and `--keep-bytes` does not count its index. Each start repairs the whole index.

## Stalls and refusals

- Seen: twenty different bids at once among 600 sellers held up their node's scans for 0.84 s.
- Seen: with exactly two public voters, a follower behind a NAT that forgets connections waited 4 to 5 s.
- Seen: at 1.5 s a sync, two followers' updates timed out across two changes of the roster.
- Seen: `bench --homes` takes six times the processor after a change of the roster, which would skew measurements.
- A site that 0.5.0 demoted starts as a voter once after the upgrade, and may stay so if its folder is read-only.
- A guest's salvage may fail if its `data/` is unreadable, though it has a good view in memory.
- `roster add` takes no `--free-from`, so a listed rating below the pool's casts a doubt until `settle`.
- `history ledger --proofs` may get 431 for a view with thousands of scattered slots, 4,096 amounts of 16 digits may pass the limit on a body, and the Python `Archive` may fail on a row over 2 MiB.

## Not tried on the fixes

The last fixes of the ledger, of ages and of the line of scans, the archive's clock and page, the MQTT bridge's pacing, the Rust client's shared scans under faults, an overload over HTTP/1.1, the archive's series with calendars and light sites, the example agent, real systemd, and fleets of over 100 nodes but for one machine of 600.
