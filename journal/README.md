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

## Bugs

One file for each bug that was found after 0.2.0. [cost-of-the-fixes](cost-of-the-fixes.md) has what they cost together.

| Entry | What went wrong |
|---|---|
| [abandoned-opening](bug-abandoned-opening.md) | An opening that was given up on undid a later sale |
| [armed-upgrade-switches-early](bug-armed-upgrade-switches-early.md) | An armed upgrade switched early once the clock was set right |
| [closed-output-aborts](bug-closed-output-aborts.md) | Commands aborted on a closed output, some after they had changed files |
| [current-file-serves-earlier-roster](bug-current-file-serves-earlier-roster.md) | A restored site with the current file served an earlier roster |
| [damaged-log-gives-no-salvage](bug-damaged-log-gives-no-salvage.md) | A backup of a running site gave no salvage |
| [dead-connection-kept](bug-dead-connection-kept.md) | A Rust client went on using a connection that had gone silent |
| [dials-stick-on-dead-address](bug-dials-stick-on-dead-address.md) | Dials stuck on a name's dead address |
| [early-signal-kills-node](bug-early-signal-kills-node.md) | A reload just after the start killed the node |
| [empty-file-is-staged](bug-empty-file-is-staged.md) | An empty file was staged as the next release |
| [equal-values-keep-fleet-down](bug-equal-values-keep-fleet-down.md) | Equal values, then a blackout, kept the fleet down for good |
| [failed-fence-shuts-out](bug-failed-fence-shuts-out.md) | A fenced update that timed out shut its writer out of a quiet fleet |
| [fence-serves-twice](bug-fence-serves-twice.md) | A late fenced update replaced a newer one that had timed out and was saved |
| [first-log-believed-twice](bug-first-log-believed-twice.md) | Where a mount failed, nodes served an empty view from the log that `keygen` had made |
| [first-scans-after-restart-unproven](bug-first-scans-after-restart-unproven.md) | The first scans after a restart failed `verify` |
| [goaway-fails-unsent-requests](bug-goaway-fails-unsent-requests.md) | The Rust client failed requests that a closing connection had turned away |
| [half-a-cluster](bug-half-a-cluster.md) | An interrupted `init` or `up` left half a cluster that blocked the next |
| [hung-disk-not-shown](bug-hung-disk-not-shown.md) | A hung disk stayed in the margin |
| [idle-memory-growth](bug-idle-memory-growth.md) | One liar made an idle node's memory grow without bound |
| [init-again-half-a-cluster](bug-init-again-half-a-cluster.md) | A second `init` completed a cluster of which half had been removed |
| [init-not-synced](bug-init-not-synced.md) | `init` ended before its keys and rosters were safe on disk |
| [kept-log-overwritten](bug-kept-log-overwritten.md) | A second `begin` overwrote the only copy of the old log |
| [large-alignment-stops-node](bug-large-alignment-stops-node.md) | A file system that wants over 4 KiB of alignment stopped the node |
| [large-salvage-is-reset](bug-large-salvage-is-reset.md) | A large salvage broke off on every try |
| [large-value-waits-for-turn](bug-large-value-waits-for-turn.md) | A large value waited past the timeout for its turn, on idle links |
| [late-hand-over](bug-late-hand-over.md) | A key that had been replaced or retired wrote after `submit` had returned |
| [late-update-undoes-newer](bug-late-update-undoes-newer.md) | A client's older update replaced its newer, acknowledged one |
| [lines-exit-status](bug-lines-exit-status.md) | `update --lines` said "no effect" after it had saved lines |
| [lost-output-passes-for-success](bug-lost-output-passes-for-success.md) | `roster show` and `--dry-run` reported success although their output was lost |
| [lost-sector-passes-for-torn](bug-lost-sector-passes-for-torn.md) | A synced sector that was lost together with the receipt passed for a torn tail |
| [mark-shed-at-roster-change](bug-mark-shed-at-roster-change.md) | A liar shed its mark at the next change of the roster |
| [no-alert-in-blackout](bug-no-alert-in-blackout.md) | No critical alert fired when every node was down |
| [old-file-called-forged](bug-old-file-called-forged.md) | A genuine old roster file was called forged |
| [old-fleet-serves-beside-restart](bug-old-fleet-serves-beside-restart.md) | The old fleet served beside a restarted one |
| [one-batch-hides-the-log](bug-one-batch-hides-the-log.md) | One batch that could not be decoded hid the rest of the log from a salvage |
| [one-fetch-for-all-seals](bug-one-fetch-for-all-seals.md) | One liar stopped the fleet for good, since all seals of a batch shared one fetch |
| [one-proof-masks-another](bug-one-proof-masks-another.md) | One kind of proof kept a node from getting the other |
| [one-site-moves-alerts](bug-one-site-moves-alerts.md) | One site could raise or silence every fleet-wide alert |
| [opening-taken-for-step](bug-opening-taken-for-step.md) | A second program's opening was taken for the first's late step, and dropped behind a 200 |
| [operator-key-lost](bug-operator-key-lost.md) | The documented steps, or one file name, lost the operator's key for good |
| [overtaken-step-drops-update](bug-overtaken-step-drops-update.md) | An overtaken step made a plain update give way to an older value |
| [overview-says-never-written](bug-overview-says-never-written.md) | The overview said that written slots never were |
| [owner-waits-ever-longer](bug-owner-waits-ever-longer.md) | An owner's wait was fed by its own earlier waits |
| [page-own-age-unknown](bug-page-own-age-unknown.md) | The page's own site had no age while it wrote, and five small faults |
| [page-search-opens-wrong-site](bug-page-search-opens-wrong-site.md) | The page's search opened the wrong site |
| [page-stays-green](bug-page-stays-green.md) | The page stayed green after its node went silent |
| [parallel-changes-lose-one](bug-parallel-changes-lose-one.md) | Of two changes signed at once, one was lost |
| [pause-taken-for-full-link](bug-pause-taken-for-full-link.md) | A pause was taken for a full link, and never forgotten |
| [proofs-forgotten-at-a-change](bug-proofs-forgotten-at-a-change.md) | A proven liar wrote again after each change of roster |
| [proven-liar-keeps-writing](bug-proven-liar-keeps-writing.md) | A proven liar went on writing |
| [proxy-without-http2](bug-proxy-without-http2.md) | Behind a default nginx the commands gave the wrong advice and the wrong status |
| [readiness-outlasts-quorum](bug-readiness-outlasts-quorum.md) | Readiness outlasted a lost quorum by 10 s |
| [ready-before-disk-is-sound](bug-ready-before-disk-is-sound.md) | A node said that it was ready while its disk was still empty |
| [real-hosts-refused](bug-real-hosts-refused.md) | Host lists that the release took were refused as holding a placeholder |
| [refusals-starve-writer](bug-refusals-starve-writer.md) | A replaced program that went on sending made its successor's updates time out |
| [repeated-upgrade-loses-previous](bug-repeated-upgrade-loses-previous.md) | A repeated upgrade overwrote the previous release |
| [restart-enacts-refused-change](bug-restart-enacts-refused-change.md) | A restart carried out a refused change without a word |
| [restart-loses-last-round](bug-restart-loses-last-round.md) | A restart lost an acknowledged update that the survivors' disks held |
| [restarted-node-never-musters](bug-restarted-node-never-musters.md) | A restarted node never mustered |
| [restored-data-erased](bug-restored-data-erased.md) | A node erased restored data as it started |
| [retired-site-frees-sold-power](bug-retired-site-frees-sold-power.md) | Retiring a dead site freed power that it had sold |
| [salvage-empty-after-change](bug-salvage-empty-after-change.md) | After a change of roster, survivors had nothing to salvage |
| [salvage-ignores-unknown-keys](bug-salvage-ignores-unknown-keys.md) | The salvage route ignored unknown query keys |
| [salvage-omits-vouched-shard](bug-salvage-omits-vouched-shard.md) | A salvage left out a shard that its node had vouched with |
| [second-seal-ignored](bug-second-seal-ignored.md) | A peer's valid seal was taken for a repeat of its invalid one |
| [shown-before-saved](bug-shown-before-saved.md) | A liar's mark and a roster's proof were shown before they were saved |
| [since-keeps-mark](bug-since-keeps-mark.md) | A scan with `since` kept a liar's mark that had been cleared |
| [slow-clock-lowers-claim](bug-slow-clock-lowers-claim.md) | A clock in 1970 lowered a claim |
| [slow-rounds-stretch-later-waits](bug-slow-rounds-stretch-later-waits.md) | Pauses stretched every wait of a round, and only a finished round undid that |
| [staggered-boot-stalls](bug-staggered-boot-stalls.md) | Nodes that started early took the wait for their peers' speed |
| [stamps-after-disaster](bug-stamps-after-disaster.md) | A site that followed a restart after a disaster refused every stamp |
| [stamps-forgotten](bug-stamps-forgotten.md) | A node forgot its stamps and fences when it restarted |
| [submit-leaves-no-quorum](bug-submit-leaves-no-quorum.md) | `submit` took changes that left the running sites unable to serve |
| [to-json-drops-evidence](bug-to-json-drops-evidence.md) | Python's `to_json()` dropped the evidence against a liar |
| [totals-row-becomes-members](bug-totals-row-becomes-members.md) | A row of totals or a placeholder in a host list became members |
| [unread-watches](bug-unread-watches.md) | Four unread watches stalled every call of a Rust client |
| [unsubmitted-change-keeps-fleet-down](bug-unsubmitted-change-keeps-fleet-down.md) | A change that was never submitted kept a healthy fleet down after a blackout |
| [useless-vouches-crowd-out](bug-useless-vouches-crowd-out.md) | Useless vouches crowded out the one that a round needed |
| [verify-unsigned-text](bug-verify-unsigned-text.md) | `verify` accepted a forged answer after a true one, and unknown keys |
| [votes-bind-only-a-number](bug-votes-bind-only-a-number.md) | A certificate of one roster was valid under any other with its number |
| [watch-at-retired-node-never-ends](bug-watch-at-retired-node-never-ends.md) | A watch at a retired node showed an old view for ever |
| [watch-begins-below-scan](bug-watch-begins-below-scan.md) | A watch began below a scan that the same node had answered |
| [watch-goes-back-after-blackout](bug-watch-goes-back-after-blackout.md) | After a blackout a watch showed older values than before |
| [watch-hangs](bug-watch-hangs.md) | `stillframe watch` hung for ever when its node went silent |
| [watch-misses-retirement](bug-watch-misses-retirement.md) | A watch missed a retirement |
| [withdrawn-change-comes-into-force](bug-withdrawn-change-comes-into-force.md) | `withdraw` succeeded, and the change came into force |
| [withdrawn-restart-strands-site](bug-withdrawn-restart-strands-site.md) | A site that began a withdrawn restart never came back |
| [write-covers-synced-bytes](bug-write-covers-synced-bytes.md) | A power cut in mid-write destroyed records that had been synced |
| [writers-shared](bug-writers-shared.md) | A new writer's first value was dropped, and two agents got one writer |
| [wrong-dns-answer](bug-wrong-dns-answer.md) | One wrong DNS answer erased the addresses that worked |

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
