# Journal

One file for each design decision: the problem, what was tried, the figures at the time, and why we chose as we did. Today's figures are in
[docs/performance.md](../docs/performance.md).

## Today's design

Entries marked † were written for release 0.1.0. Their decisions stand, but the leads, heads and portals that they mention are gone.

| Entry | Decision |
|---|---|
| **Protocol** | |
| [no-lead](no-lead.md) | Nobody leads, and a kernel holds the rules |
| [cutters](cutters.md) | Who cuts a round: a new order each time, or a standing cutter |
| [heights](heights.md) † | A voter states its last vote as two numbers, not as its lock |
| [giving-up-a-turn](giving-up-a-turn.md) | A member on a slow link gives up its turn, and catches up on the waves |
| [caps](caps.md) | Every cap and message size, and what happens when liars fill it |
| [twins](twins.md) † | How two processes with one key find each other |
| [roster-changes](roster-changes.md) † | Voters close a roster and hand its view over |
| [restarts](restarts.md) | Starting again when too few sites have their data |
| **Speed** | |
| [polls](polls.md) † | Scans ask voters under pairwise keys, not through the lead |
| [hubs](hubs.md) | A block's members take turns as its hub |
| [blackouts](blackouts.md) | What kept a fleet of 600 from coming back |
| [pacing-waves](pacing-waves.md) | How waves of values are paced |
| [shards](shards.md) † | A voter stores one shard of each wave |
| [differences](differences.md) † | Values travel as differences |
| **Node and clients** | |
| [runtime](runtime.md) † | One plain event loop drives the core |
| [huge-pages](huge-pages.md) | Why resident memory kept rising |
| [floods](floods.md) † | A node stops reading from a peer that floods it |
| [datagrams](datagrams.md) | Small messages go by UDP, and scans have a thread of their own |
| [nat](nat.md) | Sites that can only dial out go through those that can be dialled |
| [packet-size](packet-size.md) | Packets stay small, since some paths lose large ones |
| [store](store.md) | How the log reaches the disk |
| [sending-a-view](sending-a-view.md) | How a view reaches a client |
| [strangers](strangers.md) | Clients that attack a node, with or without a token |
| [stuck-clients](stuck-clients.md) | Clients that hog a node |
| [fencing-late-updates](fencing-late-updates.md) | A late request cannot overwrite a newer one |
| [python-client](python-client.md) | The Python client's transport |
| [library-assumptions](library-assumptions.md) † | What the code assumes about its libraries |
| [slow-members](slow-members.md) | How status finds a slow member |
| [lasting-evidence](lasting-evidence.md) | Where proof of equivocation is kept, and how scans carry it |
| [true-status](true-status.md) | The margin, ages and volatile storage |
| **Checking and measuring** | |
| [checking-the-protocol](checking-the-protocol.md) † | Seeds, scripted traces and models |
| [simulating-large-fleets](simulating-large-fleets.md) † | The simulator charges for work, predicts the fleet, and holds 10,000 members |
| [liars](liars.md) | Liars seal in secret and pick their seats, and what they found |
| [recording-a-history](recording-a-history.md) | A fleet's history in little space |
| [load-generator-cost](load-generator-cost.md) | What the load generator costs |
| [tuning-the-alternatives](tuning-the-alternatives.md) | How etcd and simplex were set up |

## History

The runs are of earlier code. The decisions are about the core of release 0.1.0, which had a lead. [no-lead](no-lead.md) says why that was replaced. Their rule numbers, settings and commands are those of their time.

| Entry | Decision |
|---|---|
| **Past runs** | |
| [figures-of-0.1](figures-of-0.1.md) | Every figure of release 0.1.0 and its forerunners |
| [figures-of-early-0.2](figures-of-early-0.2.md) | What lies and an upgrade cost in the first builds with no lead |
| [baseline](baseline.md) | The plain design, against which the rest is measured |
| [fleet](fleet.md) | What real machines showed, and what was changed for them |
| [processor](processor.md) | Where the time goes, and what is left to try |
| [changes-before-0.1](changes-before-0.1.md) | The changelog of the builds before the first release |
| **The lead** | |
| [leads](leads.md) | Voters follow a term, which is only a hint |
| [busy-lead](busy-lead.md) | Voters bear with a lead that is busy and not gone |
| [neglect](neglect.md) | Voters see for themselves what a lead leaves out |
| [forks-and-slow-leads](forks-and-slow-leads.md) | A lead that forks is proven, and a successor goes around the lead's heads |
| [proofs-against-leads](proofs-against-leads.md) | A voter that catches the lead shows the rest, or else bears with it |
| [leaps](leaps.md) | Voters serve successors in order, and successors stand again, so that no liar succeeds itself |
| [stalls](stalls.md) | Forgetting stalls early cost messages and no time, so only the judging of a lead's pace does it |
| [stall-among-19-liars](stall-among-19-liars.md) | One lead that splits the votes stops every scan, on idle machines |
| [longest-update](longest-update.md) | Why an update waits over 500 ms when a machine fails, and what was tried |
| [connection-storms](connection-storms.md) | A lead connects to everyone before it needs to |
| [slow-region](slow-region.md) | A lead on a slow link stands aside |
| **Heads and portals** | |
| [bad-shares-and-heads](bad-shares-and-heads.md) | Heads search for bad shares, and are replaced only on their voters' word |
| [certificates-at-heads](certificates-at-heads.md) | Heads make each certificate themselves |
| [portals](portals.md) | Portals follow from the roster, apart from the heads |
| [portal-records](portal-records.md) | Scanners remember which portals failed them, and portals ask missing voters directly |
| [deputies](deputies.md) | Polls go around lying heads |
| [slow-links](slow-links.md) | A poll takes two routes only on a slow link |
| **Waves** | |
| [claims](claims.md) | Owners sign a wave together |
| [pacing-and-levels](pacing-and-levels.md) | Waves are spaced out, and take three hops in a large fleet |
| [waves-in-flight](waves-in-flight.md) | One wave at a time |
| [far-waves](far-waves.md) | Where every hop is slow, a wave spreads during the last one's votes |
| [slow-quorum](slow-quorum.md) | A small cluster times its quorum, and saves hops when that is slow |
| [gaps](gaps.md) | Neighbours supply what a wave lacks |
| [late-sources](late-sources.md) | A source is judged against the other sources |
| [values-among-liars](values-among-liars.md) | Forgeries are traced to their source, and liars' entries get little of a wave |
| **Faults and overload** | |
| [going-around-liars](going-around-liars.md) | How nodes find and avoid peers that slow them |
| [penalties](penalties.md) | Each penalty fits its lie, and liars are still served |
| [recovery](recovery.md) | Why service was slow to return after a cut or a blackout |
| [overload](overload.md) | Timeouts grow when a node is short of processor |
| [one-machine](one-machine.md) | Where the time goes when 100 or 600 nodes share 32 cores, and what did not help |
| [spare-thread](spare-thread.md) | Pairings and coding run behind all else |
| [full-links](full-links.md) | A tracer behind each entry paces a small fleet to its links |
