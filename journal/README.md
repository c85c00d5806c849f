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
| [reservations](reservations.md) | The node keeps claims beside the value, and only the operator ends a doubt |
| [joining](joining.md) | A new site knocks until it is listed, and `apply` signs its whole plan first |
| [rolling-upgrades](rolling-upgrades.md) | The roster names the wire version, and the operator switches it |
| [guests](guests.md) | Light sites and observers check everything, and ride on the voters' polls and cuts |
| **Speed** | |
| [polls](polls.md) † | Scans ask voters under pairwise keys, not through the lead |
| [hubs](hubs.md) | A block's members take turns as its hub |
| [poll-for-certificate](poll-for-certificate.md) | A scan returns a view that a quorum names, ahead of its certificate |
| [late-members](late-members.md) | Polls find late members, and ask as many hubs as failures call for |
| [lateness](lateness.md) | Lateness is judged against peers, and makes no work. What each lie costs |
| [aggregators](aggregators.md) | A tree for cuts, shares and sums lost at 600 voters, and was taken out |
| [blackouts](blackouts.md) | What kept a fleet of 600 from coming back |
| [onset-of-a-load](onset-of-a-load.md) | A large fleet whose processors are full follows its newest round |
| [pacing-waves](pacing-waves.md) | How waves of values are paced |
| [beat-and-period](beat-and-period.md) | Owners pass, rounds leave slack, and a lone update goes at once |
| [stragglers](stragglers.md) | Where a round of 600 spends its time, and why the cut sets the beat |
| [incumbent](incumbent.md) | Rounds among late and lying members: a stand-in keeps its turn |
| [shards](shards.md) † | A voter stores one shard of each wave |
| [differences](differences.md) † | Values travel as differences |
| **Node and clients** | |
| [runtime](runtime.md) † | One plain event loop drives the core |
| [threads-and-cost](threads-and-cost.md) | Rounds and TCP have a thread each, and where a round's processor time goes |
| [huge-pages](huge-pages.md) | Why resident memory kept rising |
| [interfaces](interfaces.md) | The cost of curl, the commands and each client |
| [floods](floods.md) † | A node stops reading from a peer that floods it |
| [datagrams](datagrams.md) | Small messages go by UDP, and scans have a thread of their own |
| [nat](nat.md) | Sites that can only dial out go through those that can be dialled |
| [routes](routes.md) | Searches for dead members share one step a second |
| [packet-size](packet-size.md) | Packets stay small, since some paths lose large ones |
| [store](store.md) | How the log reaches the disk |
| [values-ahead](values-ahead.md) | Handing a client its values while its scan waits |
| [chosen-slots](chosen-slots.md) | Proving part of a view, and checking histories of parts |
| [mqtt](mqtt.md) | What the MQTT bridge keeps |
| [causes](causes.md) | Telling a slow link from a slow disk or processor |
| [packages](packages.md) | How releases are built and packaged |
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
| [ci-time](ci-time.md) | Nearly all of CI runs side by side |
| [fleet-runs-of-0.4](fleet-runs-of-0.4.md) | What each speed step gains on the fleet |
| [checking-the-protocol](checking-the-protocol.md) † | Seeds, scripted traces and models |
| [simulating-large-fleets](simulating-large-fleets.md) † | The simulator charges for work, predicts the fleet, and holds 10,000 members |
| [liars](liars.md) | Liars seal in secret and pick their seats, and what they found |
| [recording-a-history](recording-a-history.md) | A fleet's history in little space |
| [load-generator-cost](load-generator-cost.md) | What the load generator costs |
| [tuning-the-alternatives](tuning-the-alternatives.md) | How etcd and simplex were set up |

## Bugs

One file for each bug that was found after 0.2.0. [cost-of-the-fixes](cost-of-the-fixes.md) has what they cost together.
Suspicions that were followed up are in [leads-disks-and-rosters](leads-disks-and-rosters.md), [leads-clients](leads-clients.md), [leads-liars](leads-liars.md) and [leads-networks](leads-networks.md).

| Entry | What went wrong |
|---|---|
| [abandoned-opening](bug-abandoned-opening.md) | An opening that was given up on undid a later sale |
| [agent-stops-with-no-successor](bug-agent-stops-with-no-successor.md) | An agent took itself for replaced, and its site was left with none |
| [answer-from-other-address](bug-answer-from-other-address.md) | A host with two addresses answered datagrams from the wrong one |
| [armed-upgrade-switches-early](bug-armed-upgrade-switches-early.md) | An armed upgrade switched early once the clock was set right |
| [blackout-fixes-untested](bug-blackout-fixes-untested.md) | The fixes for a blackout of 600 had no test |
| [calls-wait-at-retired-node](bug-calls-wait-at-retired-node.md) | Calls in flight at a node that was retired waited out their whole timeout |
| [captured-fleet](bug-captured-fleet.md) | One liar made public sites take themselves for hidden, and itself for their only relay |
| [chance-failures-in-ci](bug-chance-failures-in-ci.md) | Five checks failed by chance |
| [changing-wrong-answers](bug-changing-wrong-answers.md) | While DNS gave wrong answers that kept changing, the address that worked was never dialled |
| [client-accepts-earlier-round](bug-client-accepts-earlier-round.md) | A client took a stale scan from a restored backup |
| [closed-output-aborts](bug-closed-output-aborts.md) | Commands aborted on a closed output, some after they had changed files |
| [clock-stops-in-suspend](bug-clock-stops-in-suspend.md) | R17's clock stopped while a machine was suspended |
| [copy-outruns-far-original](bug-copy-outruns-far-original.md) | A copy near the fleet signed before an original on a slow link could stop it |
| [copy-stops-original](bug-copy-stops-original.md) | A stray copy of a node stopped the original, or was not stopped |
| [crowd-resets-writer](bug-crowd-resets-writer.md) | A crowd that did not read had a healthy writer's connections reset |
| [current-file-serves-earlier-roster](bug-current-file-serves-earlier-roster.md) | A restored site with the current file served an earlier roster |
| [cut-repeated-for-every-liar](bug-cut-repeated-for-every-liar.md) | Liars could have a cut sent again to every voter, until no round ended |
| [cutter-loses-own-vouch](bug-cutter-loses-own-vouch.md) | After an outage, no cut was sealed because each cutter had lost its own vouch |
| [damaged-log-gives-no-salvage](bug-damaged-log-gives-no-salvage.md) | A backup of a running site gave no salvage |
| [dead-connection-kept](bug-dead-connection-kept.md) | A Rust client went on using a connection that had gone silent |
| [dead-public-sites-asked-first](bug-dead-public-sites-asked-first.md) | Values were sought at dead public sites before live hidden ones |
| [dials-stick-on-dead-address](bug-dials-stick-on-dead-address.md) | Dials stuck on a name's dead address |
| [disaster-frees-sold-power](bug-disaster-frees-sold-power.md) | Agents sold a period's power again after a restart from a saved view |
| [documents-disagree](bug-documents-disagree.md) | The documents contradicted each other in 24 places |
| [dotted-placeholder](bug-dotted-placeholder.md) | `t.b.d.` and `0.0.0.0` in a host list became members in silence |
| [earlier-roster-serves](bug-earlier-roster-serves.md) | Restored backups served an earlier roster, and images of disks still can |
| [earlier-twin-stops](bug-earlier-twin-stops.md) | Of two processes with one key that started almost together, the earlier could stop |
| [early-signal-kills-node](bug-early-signal-kills-node.md) | A reload just after the start killed the node |
| [empty-file-is-staged](bug-empty-file-is-staged.md) | An empty file was staged as the next release |
| [empty-key-on-a-full-disk](bug-empty-key-on-a-full-disk.md) | A full disk left an empty key file |
| [ended-roster-rejoins-in-silence](bug-ended-roster-rejoins-in-silence.md) | A node that had served an ended roster rejoined in silence, and could sign a seq again |
| [equal-values-keep-fleet-down](bug-equal-values-keep-fleet-down.md) | Equal values, then a blackout, kept the fleet down for good |
| [evidence-of-a-later-roster](bug-evidence-of-a-later-roster.md) | A proof could hold evidence that its own roster cannot check |
| [failed-fence-shuts-out](bug-failed-fence-shuts-out.md) | A fenced update that timed out shut its writer out of a quiet fleet |
| [failed-start-loses-salvage](bug-failed-start-loses-salvage.md) | A damaged log gave no salvage once the first start on it had failed |
| [fence-serves-twice-after-restart](bug-fence-serves-twice-after-restart.md) | After a node's restart, a lower fence replaced a value that scans had shown |
| [fence-serves-twice](bug-fence-serves-twice.md) | A late fenced update replaced a newer one that had timed out and was saved |
| [first-cut-served-last](bug-first-cut-served-last.md) | A voter served the round's first cut after all its rivals |
| [first-log-believed-twice](bug-first-log-believed-twice.md) | Where a mount failed, nodes served an empty view from the log that `keygen` had made |
| [first-scans-after-restart-unproven](bug-first-scans-after-restart-unproven.md) | The first scans after a restart failed `verify` |
| [flood-delays-newcomers](bug-flood-delays-newcomers.md) | A flood of handshakes from one address made new clients with the token fail |
| [floods-by-a-member](bug-floods-by-a-member.md) | One member's flood of datagrams drowned the others', and bundles were read at any rate |
| [follower-keeps-no-old-log](bug-follower-keeps-no-old-log.md) | A site that followed a restart by itself kept no copy of its old log |
| [forgotten-connection](bug-forgotten-connection.md) | A site without UDP lost nearly 5 s whenever its router forgot its connections |
| [forgotten-hand-over](bug-forgotten-hand-over.md) | A forgotten vote to hand over let a later liar begin the next roster on an old view |
| [forgotten-vote](bug-forgotten-vote.md) | A vote that a restored disk forgot stayed good for ever, and lost an acknowledged update |
| [forwarding](bug-forwarding.md) | A relay could repeat or drop a hidden member's messages, and any member could flood a third through one |
| [framed-relay](bug-framed-relay.md) | A liar spoke ill of the correct relay, and won back the ways that had left it |
| [goaway-fails-unsent-requests](bug-goaway-fails-unsent-requests.md) | The Rust client failed requests that a closing connection had turned away |
| [half-a-cluster](bug-half-a-cluster.md) | An interrupted `init` or `up` left half a cluster that blocked the next |
| [hand-over-asked-of-a-liar](bug-hand-over-asked-of-a-liar.md) | A late node asked only a liar for the hand-over, and the fleet stayed down |
| [hand-over-waits-outlast-an-outage](bug-hand-over-waits-outlast-an-outage.md) | After an outage, a late node sat out long waits for the hand-over, and one liar could have several |
| [hidden-site-ignores-file](bug-hidden-site-ignores-file.md) | A hidden site never dialled the addresses in a file with no certificate |
| [hub-tests-weakened](bug-hub-tests-weakened.md) | Two tests of hubs faulted only a fixed third of them |
| [hung-disk-not-shown](bug-hung-disk-not-shown.md) | A hung disk stayed in the margin |
| [idle-memory-growth](bug-idle-memory-growth.md) | One liar made an idle node's memory grow without bound |
| [init-again-half-a-cluster](bug-init-again-half-a-cluster.md) | A second `init` completed a cluster of which half had been removed |
| [init-not-synced](bug-init-not-synced.md) | `init` ended before its keys and rosters were safe on disk |
| [interrupted-keygen](bug-interrupted-keygen.md) | A `keygen` that was cut short left a folder that the next one refused |
| [kept-log-overwritten](bug-kept-log-overwritten.md) | A second `begin` overwrote the only copy of the old log |
| [large-alignment-stops-node](bug-large-alignment-stops-node.md) | A file system that wants over 4 KiB of alignment stopped the node |
| [large-owner-misses-rounds](bug-large-owner-misses-rounds.md) | An owner of large values missed many rounds |
| [large-salvage-is-reset](bug-large-salvage-is-reset.md) | A large salvage broke off on every try |
| [large-salvage-times-out](bug-large-salvage-times-out.md) | A large salvage missed the timeout of 5 s |
| [large-value-waits-for-turn](bug-large-value-waits-for-turn.md) | A large value waited past the timeout for its turn, on idle links |
| [large-values-fill-links](bug-large-values-fill-links.md) | Large values on full links never finished |
| [claim-sets-value-back](bug-claim-sets-value-back.md) | A reservation after a lost disk made a slot show V1, V2 and V1 |
| [late-hand-over](bug-late-hand-over.md) | A key that had been replaced or retired wrote after `submit` had returned |
| [late-update-undoes-newer](bug-late-update-undoes-newer.md) | A client's older update replaced its newer, acknowledged one |
| [lateness-makes-work](bug-lateness-makes-work.md) | On full processors, lateness made more cuts, questions and probes |
| [lines-exit-status](bug-lines-exit-status.md) | `update --lines` said "no effect" after it had saved lines |
| [long-history](bug-long-history.md) | A member that had missed over 1 MiB of changes never caught up |
| [lossy-links-with-f-down](bug-lossy-links-with-f-down.md) | With f sites down, links that lost a tenth stalled updates |
| [lossy-udp](bug-lossy-udp.md) | A line that lost most datagrams never fell back to TCP |
| [lost-output-passes-for-success](bug-lost-output-passes-for-success.md) | `roster show` and `--dry-run` reported success although their output was lost |
| [lost-sector-passes-for-torn](bug-lost-sector-passes-for-torn.md) | A synced sector that was lost together with the receipt passed for a torn tail |
| [margin-counts-the-dead](bug-margin-counts-the-dead.md) | The margin counted dead members after a start or a pause |
| [margin-counts-the-laggard](bug-margin-counts-the-laggard.md) | The margin counted a site that could not keep up, and status showed old waits |
| [mark-shed-at-roster-change](bug-mark-shed-at-roster-change.md) | A liar shed its mark at the next change of the roster |
| [moved-site-takes-wrong-port](bug-moved-site-takes-wrong-port.md) | A site that moved between shared hosts could not listen, or took a neighbour's port |
| [narrow-tunnel](bug-narrow-tunnel.md) | Behind a tunnel that lost packets of 1,280 bytes, a site was ready and every operation failed |
| [new-key-frees-sold-power](bug-new-key-frees-sold-power.md) | A liar's new key freed power that its site had sold |
| [new-key-lacks-token-files](bug-new-key-lacks-token-files.md) | The steps for a new key left out the token and TLS files |
| [new-key-signs-thiefs-claim](bug-new-key-signs-thiefs-claim.md) | An agent signed a thief's claim with the new key |
| [no-alert-in-blackout](bug-no-alert-in-blackout.md) | No critical alert fired when every node was down |
| [no-alert-without-targets](bug-no-alert-without-targets.md) | No alert fired once service discovery had dropped every node |
| [old-disks-from-before-a-change](bug-old-disks-from-before-a-change.md) | Over f disks from before a change keep the fleet down until a restart |
| [old-file-called-forged](bug-old-file-called-forged.md) | A genuine old roster file was called forged |
| [old-fleet-serves-beside-restart](bug-old-fleet-serves-beside-restart.md) | The old fleet served beside a restarted one |
| [older-log-drops-proof](bug-older-log-drops-proof.md) | A start with an older log dropped the proof that a member lied |
| [one-batch-hides-the-log](bug-one-batch-hides-the-log.md) | One batch that could not be decoded hid the rest of the log from a salvage |
| [one-collector](bug-one-collector.md) | With one public site left, lost messages stalled updates |
| [one-fetch-for-all-seals](bug-one-fetch-for-all-seals.md) | One liar stopped the fleet for good, since all seals of a batch shared one fetch |
| [one-path](bug-one-path.md) | A message had one path, chosen by a guess, and a wrong guess stalled the fleet |
| [one-proof-masks-another](bug-one-proof-masks-another.md) | One kind of proof kept a node from getting the other |
| [one-report-slows-every-agent](bug-one-report-slows-every-agent.md) | One liar's report slowed every agent |
| [one-site-moves-alerts](bug-one-site-moves-alerts.md) | One site could raise or silence every fleet-wide alert |
| [opening-taken-for-step](bug-opening-taken-for-step.md) | A second program's opening was taken for the first's late step, and dropped behind a 200 |
| [operator-key-lost](bug-operator-key-lost.md) | The documented steps, or one file name, lost the operator's key for good |
| [operators-file-after-restart](bug-operators-file-after-restart.md) | After a restart the operator's file never became current, and let a restored site serve the old roster |
| [overtaken-step-drops-update](bug-overtaken-step-drops-update.md) | An overtaken step made a plain update give way to an older value |
| [overview-says-never-written](bug-overview-says-never-written.md) | The overview said that written slots never were |
| [owner-cut-off-from-cutter](bug-owner-cut-off-from-cutter.md) | An owner that could not reach a standing cutter waited for its slot's turn |
| [owner-left-out](bug-owner-left-out.md) | Liars that cut first in every round left an owner out for up to 3n rounds |
| [owner-waits-ever-longer](bug-owner-waits-ever-longer.md) | An owner's wait was fed by its own earlier waits |
| [page-own-age-unknown](bug-page-own-age-unknown.md) | The page's own site had no age while it wrote, and five small faults |
| [page-search-opens-wrong-site](bug-page-search-opens-wrong-site.md) | The page's search opened the wrong site |
| [page-stays-green](bug-page-stays-green.md) | The page stayed green after its node went silent |
| [parallel-changes-lose-one](bug-parallel-changes-lose-one.md) | Of two changes signed at once, one was lost |
| [pause-passes-for-a-queue](bug-pause-passes-for-a-queue.md) | After a pause, small updates timed out at owners that had written large ones |
| [pause-taken-for-full-link](bug-pause-taken-for-full-link.md) | A pause was taken for a full link, and never forgotten |
| [pilot-reveals-tracer](bug-pilot-reveals-tracer.md) | A pilot gave away its tracer's number |
| [polls-starve-rounds](bug-polls-starve-rounds.md) | On full processors, polls took all the time and no round ended |
| [proofs-forgotten-at-a-change](bug-proofs-forgotten-at-a-change.md) | A proven liar wrote again after each change of roster |
| [proven-liar-keeps-writing](bug-proven-liar-keeps-writing.md) | A proven liar went on writing |
| [proxy-without-http2](bug-proxy-without-http2.md) | Behind a default nginx the commands gave the wrong advice and the wrong status |
| [public-sites-die-together](bug-public-sites-die-together.md) | Public sites that died together were waited for one by one |
| [python-calls-starve](bug-python-calls-starve.md) | The Python client collapsed past 100 calls at once |
| [queue-outlasts-full-links](bug-queue-outlasts-full-links.md) | Updates stalled for seconds after full links had cleared |
| [readiness-outlasts-quorum](bug-readiness-outlasts-quorum.md) | Readiness outlasted a lost quorum by 10 s |
| [ready-before-disk-is-sound](bug-ready-before-disk-is-sound.md) | A node said that it was ready while its disk was still empty |
| [ready-while-timing-out](bug-ready-while-timing-out.md) | A node said that it served while every operation there timed out |
| [real-hosts-refused](bug-real-hosts-refused.md) | Host lists that the release took were refused as holding a placeholder |
| [refusals-starve-writer](bug-refusals-starve-writer.md) | A replaced program that went on sending made its successor's updates time out |
| [refused-cut-stands](bug-refused-cut-stands.md) | Cutters repeated a refused cut for as long again as an outage had lasted |
| [refused-stream-fails-lines](bug-refused-stream-fails-lines.md) | The Rust client failed requests that a proxy had no room for |
| [repeated-upgrade-loses-previous](bug-repeated-upgrade-loses-previous.md) | A repeated upgrade overwrote the previous release |
| [replaced-writer-returns](bug-replaced-writer-returns.md) | A replaced writer's step was saved after a disaster |
| [replaced-writer-still-writes](bug-replaced-writer-still-writes.md) | A writer that had been replaced still got 200, and undid its successor's opening |
| [restart-enacts-refused-change](bug-restart-enacts-refused-change.md) | A restart carried out a refused change without a word |
| [restart-loses-last-round](bug-restart-loses-last-round.md) | A restart lost an acknowledged update that the survivors' disks held |
| [restarted-node-never-musters](bug-restarted-node-never-musters.md) | A restarted node never mustered |
| [restored-data-erased](bug-restored-data-erased.md) | A node erased restored data as it started |
| [retired-site-frees-sold-power](bug-retired-site-frees-sold-power.md) | Retiring a dead site freed power that it had sold |
| [rivals-and-a-liars-term](bug-rivals-and-a-liars-term.md) | On far links, a liar's term put a contested choice off for half a minute |
| [rivals-leapfrog](bug-rivals-leapfrog.md) | A liar that held two signed rivals put the choice off for ever |
| [root-locks-the-node-out](bug-root-locks-the-node-out.md) | A command run as root locked the node out of its log |
| [sale-falls-off-the-shelf](bug-sale-falls-off-the-shelf.md) | Other sites' clocks pushed a sale out of a report |
| [salvage-drops-certified-values](bug-salvage-drops-certified-values.md) | A restart dropped values that surviving disks held |
| [salvage-empty-after-change](bug-salvage-empty-after-change.md) | After a change of roster, survivors had nothing to salvage |
| [salvage-ignores-unknown-keys](bug-salvage-ignores-unknown-keys.md) | The salvage route ignored unknown query keys |
| [salvage-omits-vouched-shard](bug-salvage-omits-vouched-shard.md) | A salvage left out a shard that its node had vouched with |
| [second-seal-ignored](bug-second-seal-ignored.md) | A peer's valid seal was taken for a repeat of its invalid one |
| [second-site-on-empty-volume](bug-second-site-on-empty-volume.md) | A fleet of one took a second site that could never vote, and stayed down |
| [seed-that-did-not-end](bug-seed-that-did-not-end.md) | Seed 20772 seemed not to end |
| [send-queues-pass-memory-limit](bug-send-queues-pass-memory-limit.md) | Displays whose network failed took a node to 460 MiB |
| [seqs-run-out](bug-seqs-run-out.md) | Nothing checked that a roster's seqs run out |
| [shown-before-saved](bug-shown-before-saved.md) | A liar's mark and a roster's proof were shown before they were saved |
| [silent-liars-hold-up-a-hand-over](bug-silent-liars-hold-up-a-hand-over.md) | Each liar that offered a hand-over and stayed silent cost a late node a second |
| [since-keeps-mark](bug-since-keeps-mark.md) | A scan with `since` kept a liar's mark that had been cleared |
| [site-passes-for-ready-to-upgrade](bug-site-passes-for-ready-to-upgrade.md) | `upgrade` called a site staged or armed that would not have come through the switch |
| [sitting-relay](bug-sitting-relay.md) | A lying relay passed probes and sat on the real messages, and was never left |
| [slow-clock-lowers-claim](bug-slow-clock-lowers-claim.md) | A clock in 1970 lowered a claim |
| [slow-first-try](bug-slow-first-try.md) | On a slow link, each dial of a name with two addresses gave up the good one |
| [slow-quorum-stalls](bug-slow-quorum-stalls.md) | A quorum that needed its slow members missed the timeout on a quarter of the seeds |
| [slow-rounds-stretch-later-waits](bug-slow-rounds-stretch-later-waits.md) | Pauses stretched every wait of a round, and only a finished round undid that |
| [stage-passes-exposed-api](bug-stage-passes-exposed-api.md) | `upgrade stage` passed settings with which the node then refused to start |
| [staggered-boot-stalls](bug-staggered-boot-stalls.md) | Nodes that started early took the wait for their peers' speed |
| [node-stays-behind-among-liars](bug-node-stays-behind-among-liars.md) | One node of 600 stayed behind among liars (open) |
| [stall-after-one-pause](bug-stall-after-one-pause.md) | Operations stalled for up to 30 s after one pause, and it has not been seen again |
| [stamps-after-disaster](bug-stamps-after-disaster.md) | A site that followed a restart after a disaster refused every stamp |
| [stamps-forgotten](bug-stamps-forgotten.md) | A node forgot its stamps and fences when it restarted |
| [stocked-seals-split-ballots](bug-stocked-seals-split-ballots.md) | A liar with a stock of seals held a round open for 100 round trips |
| [submit-counts-dead-site](bug-submit-counts-dead-site.md) | `submit` counted on a site that had just died, and the fleet stopped |
| [submit-leaves-no-quorum](bug-submit-leaves-no-quorum.md) | `submit` took changes that left the running sites unable to serve |
| [takeover-starves](bug-takeover-starves.md) | A new agent 60 ms from its node never took over from a running one |
| [takeover-undoes-sale](bug-takeover-undoes-sale.md) | An agent that took over from a running one erased its last sale |
| [thiefs-claim-outlives-its-mark](bug-thiefs-claim-outlives-its-mark.md) | A thief's claim was believed when too few agents had seen its mark |
| [advocates-end-every-round](bug-advocates-end-every-round.md) | Advocates' cuts ended every round, so no wave was cut |
| [liars-fill-memory](bug-liars-fill-memory.md) | Nothing bounded the sum of waiting requests, or of pooled entries |
| [unread-peer-shrinks-packets](bug-unread-peer-shrinks-packets.md) | A peer that stopped reading was taken for a path that loses large packets |
| [thin-line-carries-twice](bug-thin-line-carries-twice.md) | A full line was taken for a lossy one, and carried every small message twice |
| [thin-link-finishes-nothing](bug-thin-link-finishes-nothing.md) | A site on a very thin link finishes nothing |
| [to-json-drops-evidence](bug-to-json-drops-evidence.md) | Python's `to_json()` dropped the evidence against a liar |
| [totals-row-becomes-members](bug-totals-row-becomes-members.md) | A row of totals or a placeholder in a host list became members |
| [turns-follow-unshared-measure](bug-turns-follow-unshared-measure.md) | Large values held up small ones, since nodes disagreed on whose turn it was |
| [unread-watches](bug-unread-watches.md) | Four unread watches stalled every call of a Rust client |
| [unsaved-proof-replaces-later](bug-unsaved-proof-replaces-later.md) | A proof that could not be saved later replaced a newer one |
| [unsubmitted-change-keeps-fleet-down](bug-unsubmitted-change-keeps-fleet-down.md) | A change that was never submitted kept a healthy fleet down after a blackout |
| [unsubmitted-change-shuts-out-site](bug-unsubmitted-change-shuts-out-site.md) | A change that was never submitted kept its sites from starting, or moved their port |
| [useless-vouches-crowd-out](bug-useless-vouches-crowd-out.md) | Useless vouches crowded out the one that a round needed |
| [verify-passes-salvage-text](bug-verify-passes-salvage-text.md) | `verify` passed a file with any text in `proof.beyond` |
| [verify-unsigned-text](bug-verify-unsigned-text.md) | `verify` accepted a forged answer after a true one, and unknown keys |
| [views-asked-of-collectors](bug-views-asked-of-collectors.md) | A region that had fallen behind asked a few collectors for all its views |
| [votes-bind-only-a-number](bug-votes-bind-only-a-number.md) | A certificate of one roster was valid under any other with its number |
| [vouches-slow-after-outage](bug-vouches-slow-after-outage.md) | After a long outage, a liar's cuts had slowed every cutter's vouches |
| [watch-at-retired-node-never-ends](bug-watch-at-retired-node-never-ends.md) | A watch at a retired node showed an old view for ever |
| [watch-begins-below-scan](bug-watch-begins-below-scan.md) | A watch began below a scan that the same node had answered |
| [watch-goes-back-after-blackout](bug-watch-goes-back-after-blackout.md) | After a blackout a watch showed older values than before |
| [watch-hangs](bug-watch-hangs.md) | `stillframe watch` hung for ever when its node went silent |
| [watch-misses-retirement](bug-watch-misses-retirement.md) | A watch missed a retirement |
| [withdraw-hides-a-change-in-force](bug-withdraw-hides-a-change-in-force.md) | `withdraw` did not say that one of two changes was in force |
| [withdrawn-change-comes-into-force](bug-withdrawn-change-comes-into-force.md) | `withdraw` succeeded, and the change came into force |
| [withdrawn-restart-strands-site](bug-withdrawn-restart-strands-site.md) | A site that began a withdrawn restart never came back |
| [withheld-certificates](bug-withheld-certificates.md) | A scanner from which its whole region keeps certificates is slower by over half |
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
| [link-room](link-room.md) | Measuring a link's queue by acknowledgments, which lost to tracers |
| [tracers-both-ways](tracers-both-ways.md) | One measure of queues, and no request that is repeated on a timer alone |
| [allowances](allowances.md) | What a node spends on answers |
| [full-links](full-links.md) | A tracer behind each entry paces a small fleet to its links |
