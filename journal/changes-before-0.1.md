# Changes on the way to release 0.1.0

Builds before the release were named by commit, and all called themselves 0.1.0. This was their changelog. Its leads, heads and portals are
[gone](no-lead.md).

## Commit `5caf85b`

Stored data opens as it is. The wire version is 5, so let any change of the roster finish, and then restart the whole fleet at once
([runbook](../docs/upgrades.md#a-rolling-upgrade)). Earlier releases cannot read a store that was written in the middle of such a change.

### Added

- The lie `usurp`. A seed now deals out its lies differently.
- `stillframe-sim run --rivals` submits rival changes of the roster among faults and liars.

### Fixed

- Two rival rosters submitted at once could stall the fleet for good. The members now choose one, and serve meanwhile.
- A lying lead could keep its place if its next seven successors were faulty too.
- A lead that censored a site on a very slow link, and withheld its own votes, could keep that site's updates from ever finishing.
- With a bare quorum, voters that held back the lead and voters that were still patient could stop each other for many seconds.
- A liar could leave voters following two leads.
- After an outage, a site whose updates had already been failing could wait up to a minute longer than the rest.
- A lead that forks delays scans less.

## Commit `d47c3c0`

Stored data opens as it is, and the wire version is still 4, so nodes can be [upgraded one at a time](../docs/upgrades.md#a-rolling-upgrade).

### Added

- The status page marks retired slots.

### Changed

- All voters turn from a lead that signs a false call to any of them, and a proven equivocator is passed over as lead.
- In a cluster of up to 36 voters, updates take half as long when the quorum needs members on much slower links.

### Fixed

- A lead that spoilt its own shares cut its row off, and slowed every wave for a second or more.
- A lead that dawdled behind lying heads was never replaced if a voter was slightly short of processor.
- Voters could turn from a new lead while its first wave was still being sealed.

## Commit `03670c7`

Stored data opens as it is. The wire version is 4, so restart the whole fleet at once
([runbook](../docs/upgrades.md#a-rolling-upgrade)).

### Added

- `stillframe-sim measure` and `scripts/bench/regions` can slow a whole region, or leave one unheard.
- The lies `abandon`, `stifle`, `false-alarm`, `offbeat` and `flood-more`. A seed now deals out `mixed` differently.

### Changed

- A lead that censors a slot, stalls or forks is replaced much sooner, and one on a slow link stands aside.
- Scanners remember which portals serve them badly. When many voters begin to spoil their shares at once, scans sometimes wait longer than before.
- A shunned member's requests are still served, and one that accuses falsely loses only its accusations.
- `stillframe update` exits with 3 if it has saved an update and cannot print the answer. It exited with 1, which means that nothing took effect.

### Fixed

- A node on a slow link could take seconds to catch up after missing one wave, and its operations timed out.
- After a one-way cut, a whole region fetched from the lead, and some sites went unserved.
- `stillframe verify` accepted a scan whose list of retired slots had been removed.
- A host list with no headings, whose first host had a name such as `host1`, lost that site and every region.
- Idle HTTP/2 watches were not counted against the memory held for clients.
- `bench --json` failed after the run if the folder was missing, and `keygen` left a new secret key beside an old public one.

## Commit `ec0a9d6`

Stored data opens as it is. The wire version is 3, so restart the whole fleet at once
([runbook](../docs/upgrades.md#a-rolling-upgrade)).

### Added

- The metric `stillframe_peer_connections_muted_total` counts connections of flooding peers that a node stopped reading.
- `stillframe-sim measure --work` charges nodes for their computing.
- `scripts/bench/regions` says how long service took to return.

### Changed

- The slowest scans in a large fleet are faster, also when a lead, head or portal fails. With 100 nodes on one machine, the slowest acknowledgments
  are 15% faster, and the slowest scans 10% slower.
- With 100 nodes on one machine, more lies cost correct nodes little time. Across regions, relays that fail in part cost scans more.
- A fleet recovers sooner from a blackout.
- A node uses 10 to 20 MiB less memory.
- An owner's first value of over 16 KiB among smaller ones can wait several waves.

## Commit `fbbf74b`

Data from 0.1.0 opens as it is. The wire version is 2, so restart the whole fleet at once
([runbook](../docs/upgrades.md#a-rolling-upgrade)).

### Added

- `stillframe roster withdraw` takes back changes that are signed but not in force.
- `scripts/bench/regions` benchmarks a cluster across regions and faults on one machine.
- The operator's key notes what it signs in `operator.signed/`, and refuses to sign a rival.

### Changed

- Scans are faster on busy machines, among liars and on slow links, and a large fleet recovers sooner from a partition.
- With 100 nodes on one machine, the slowest acknowledgments take about a fifth longer.
- A node runs one more thread, at the lowest priority.
- A node takes a roster only straight after a scan, and answers 503 if none finishes in time.
- A host list whose region is not UTF-8 is refused, where the name was garbled.

### Fixed

- Of two processes with one key, one stops with exit status 4 even if neither writes. One could be left deaf.
- A lost sector in the log's last synced write counts as damage, by way of the new file `data/receipt`.
- New keys and rosters survive a power cut straight after the command that made them.
- `roster add --hosts` joins an existing region in any letter case.
