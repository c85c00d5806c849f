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
| [abandoned-opening](bugs/abandoned-opening.md) | An opening that was given up on undid a later sale |
| [agent-stops-with-no-successor](bugs/agent-stops-with-no-successor.md) | An agent took itself for replaced, and its site was left with none |
| [answer-from-other-address](bugs/answer-from-other-address.md) | A host with two addresses answered datagrams from the wrong one |
| [armed-upgrade-switches-early](bugs/armed-upgrade-switches-early.md) | An armed upgrade switched early once the clock was set right |
| [blackout-fixes-untested](bugs/blackout-fixes-untested.md) | The fixes for a blackout of 600 had no test |
| [calls-wait-at-retired-node](bugs/calls-wait-at-retired-node.md) | Calls in flight at a node that was retired waited out their whole timeout |
| [captured-fleet](bugs/captured-fleet.md) | One liar made public sites take themselves for hidden, and itself for their only relay |
| [chance-failures-in-ci](bugs/chance-failures-in-ci.md) | Five checks failed by chance |
| [changing-wrong-answers](bugs/changing-wrong-answers.md) | While DNS gave wrong answers that kept changing, the address that worked was never dialled |
| [client-accepts-earlier-round](bugs/client-accepts-earlier-round.md) | A client took a stale scan from a restored backup |
| [closed-output-aborts](bugs/closed-output-aborts.md) | Commands aborted on a closed output, some after they had changed files |
| [clock-stops-in-suspend](bugs/clock-stops-in-suspend.md) | R17's clock stopped while a machine was suspended |
| [copy-outruns-far-original](bugs/copy-outruns-far-original.md) | A copy near the fleet signed before an original on a slow link could stop it |
| [copy-stops-original](bugs/copy-stops-original.md) | A stray copy of a node stopped the original, or was not stopped |
| [crowd-resets-writer](bugs/crowd-resets-writer.md) | A crowd that did not read had a healthy writer's connections reset |
| [current-file-serves-earlier-roster](bugs/current-file-serves-earlier-roster.md) | A restored site with the current file served an earlier roster |
| [cut-repeated-for-every-liar](bugs/cut-repeated-for-every-liar.md) | Liars could have a cut sent again to every voter, until no round ended |
| [cutter-loses-own-vouch](bugs/cutter-loses-own-vouch.md) | After an outage, no cut was sealed because each cutter had lost its own vouch |
| [damaged-log-gives-no-salvage](bugs/damaged-log-gives-no-salvage.md) | A backup of a running site gave no salvage |
| [dead-connection-kept](bugs/dead-connection-kept.md) | A Rust client went on using a connection that had gone silent |
| [dead-public-sites-asked-first](bugs/dead-public-sites-asked-first.md) | Values were sought at dead public sites before live hidden ones |
| [dials-stick-on-dead-address](bugs/dials-stick-on-dead-address.md) | Dials stuck on a name's dead address |
| [disaster-frees-sold-power](bugs/disaster-frees-sold-power.md) | Agents sold a period's power again after a restart from a saved view |
| [documents-disagree](bugs/documents-disagree.md) | The documents contradicted each other in 24 places |
| [dotted-placeholder](bugs/dotted-placeholder.md) | `t.b.d.` and `0.0.0.0` in a host list became members in silence |
| [earlier-roster-serves](bugs/earlier-roster-serves.md) | Restored backups served an earlier roster, and images of disks still can |
| [earlier-twin-stops](bugs/earlier-twin-stops.md) | Of two processes with one key that started almost together, the earlier could stop |
| [early-signal-kills-node](bugs/early-signal-kills-node.md) | A reload just after the start killed the node |
| [empty-file-is-staged](bugs/empty-file-is-staged.md) | An empty file was staged as the next release |
| [empty-key-on-a-full-disk](bugs/empty-key-on-a-full-disk.md) | A full disk left an empty key file |
| [ended-roster-rejoins-in-silence](bugs/ended-roster-rejoins-in-silence.md) | A node that had served an ended roster rejoined in silence, and could sign a seq again |
| [equal-values-keep-fleet-down](bugs/equal-values-keep-fleet-down.md) | Equal values, then a blackout, kept the fleet down for good |
| [evidence-of-a-later-roster](bugs/evidence-of-a-later-roster.md) | A proof could hold evidence that its own roster cannot check |
| [failed-fence-shuts-out](bugs/failed-fence-shuts-out.md) | A fenced update that timed out shut its writer out of a quiet fleet |
| [failed-start-loses-salvage](bugs/failed-start-loses-salvage.md) | A damaged log gave no salvage once the first start on it had failed |
| [fence-serves-twice-after-restart](bugs/fence-serves-twice-after-restart.md) | After a node's restart, a lower fence replaced a value that scans had shown |
| [fence-serves-twice](bugs/fence-serves-twice.md) | A late fenced update replaced a newer one that had timed out and was saved |
| [first-cut-served-last](bugs/first-cut-served-last.md) | A voter served the round's first cut after all its rivals |
| [first-log-believed-twice](bugs/first-log-believed-twice.md) | Where a mount failed, nodes served an empty view from the log that `keygen` had made |
| [first-scans-after-restart-unproven](bugs/first-scans-after-restart-unproven.md) | The first scans after a restart failed `verify` |
| [flood-delays-newcomers](bugs/flood-delays-newcomers.md) | A flood of handshakes from one address made new clients with the token fail |
| [floods-by-a-member](bugs/floods-by-a-member.md) | One member's flood of datagrams drowned the others', and bundles were read at any rate |
| [follower-keeps-no-old-log](bugs/follower-keeps-no-old-log.md) | A site that followed a restart by itself kept no copy of its old log |
| [forgotten-connection](bugs/forgotten-connection.md) | A site without UDP lost nearly 5 s whenever its router forgot its connections |
| [forgotten-hand-over](bugs/forgotten-hand-over.md) | A forgotten vote to hand over let a later liar begin the next roster on an old view |
| [forgotten-vote](bugs/forgotten-vote.md) | A vote that a restored disk forgot stayed good for ever, and lost an acknowledged update |
| [forwarding](bugs/forwarding.md) | A relay could repeat or drop a hidden member's messages, and any member could flood a third through one |
| [framed-relay](bugs/framed-relay.md) | A liar spoke ill of the correct relay, and won back the ways that had left it |
| [goaway-fails-unsent-requests](bugs/goaway-fails-unsent-requests.md) | The Rust client failed requests that a closing connection had turned away |
| [half-a-cluster](bugs/half-a-cluster.md) | An interrupted `init` or `up` left half a cluster that blocked the next |
| [hand-over-asked-of-a-liar](bugs/hand-over-asked-of-a-liar.md) | A late node asked only a liar for the hand-over, and the fleet stayed down |
| [hand-over-waits-outlast-an-outage](bugs/hand-over-waits-outlast-an-outage.md) | After an outage, a late node sat out long waits for the hand-over, and one liar could have several |
| [hidden-site-ignores-file](bugs/hidden-site-ignores-file.md) | A hidden site never dialled the addresses in a file with no certificate |
| [hub-tests-weakened](bugs/hub-tests-weakened.md) | Two tests of hubs faulted only a fixed third of them |
| [hung-disk-not-shown](bugs/hung-disk-not-shown.md) | A hung disk stayed in the margin |
| [idle-memory-growth](bugs/idle-memory-growth.md) | One liar made an idle node's memory grow without bound |
| [init-again-half-a-cluster](bugs/init-again-half-a-cluster.md) | A second `init` completed a cluster of which half had been removed |
| [init-not-synced](bugs/init-not-synced.md) | `init` ended before its keys and rosters were safe on disk |
| [interrupted-keygen](bugs/interrupted-keygen.md) | A `keygen` that was cut short left a folder that the next one refused |
| [kept-log-overwritten](bugs/kept-log-overwritten.md) | A second `begin` overwrote the only copy of the old log |
| [large-alignment-stops-node](bugs/large-alignment-stops-node.md) | A file system that wants over 4 KiB of alignment stopped the node |
| [large-owner-misses-rounds](bugs/large-owner-misses-rounds.md) | An owner of large values missed many rounds |
| [large-salvage-is-reset](bugs/large-salvage-is-reset.md) | A large salvage broke off on every try |
| [large-salvage-times-out](bugs/large-salvage-times-out.md) | A large salvage missed the timeout of 5 s |
| [large-value-waits-for-turn](bugs/large-value-waits-for-turn.md) | A large value waited past the timeout for its turn, on idle links |
| [large-values-fill-links](bugs/large-values-fill-links.md) | Large values on full links never finished |
| [claim-sets-value-back](bugs/claim-sets-value-back.md) | A reservation after a lost disk made a slot show V1, V2 and V1 |
| [late-hand-over](bugs/late-hand-over.md) | A key that had been replaced or retired wrote after `submit` had returned |
| [late-update-undoes-newer](bugs/late-update-undoes-newer.md) | A client's older update replaced its newer, acknowledged one |
| [lateness-makes-work](bugs/lateness-makes-work.md) | On full processors, lateness made more cuts, questions and probes |
| [lines-exit-status](bugs/lines-exit-status.md) | `update --lines` said "no effect" after it had saved lines |
| [long-history](bugs/long-history.md) | A member that had missed over 1 MiB of changes never caught up |
| [lossy-links-with-f-down](bugs/lossy-links-with-f-down.md) | With f sites down, links that lost a tenth stalled updates |
| [lossy-udp](bugs/lossy-udp.md) | A line that lost most datagrams never fell back to TCP |
| [lost-output-passes-for-success](bugs/lost-output-passes-for-success.md) | `roster show` and `--dry-run` reported success although their output was lost |
| [lost-sector-passes-for-torn](bugs/lost-sector-passes-for-torn.md) | A synced sector that was lost together with the receipt passed for a torn tail |
| [margin-counts-the-dead](bugs/margin-counts-the-dead.md) | The margin counted dead members after a start or a pause |
| [margin-counts-the-laggard](bugs/margin-counts-the-laggard.md) | The margin counted a site that could not keep up, and status showed old waits |
| [mark-shed-at-roster-change](bugs/mark-shed-at-roster-change.md) | A liar shed its mark at the next change of the roster |
| [moved-site-takes-wrong-port](bugs/moved-site-takes-wrong-port.md) | A site that moved between shared hosts could not listen, or took a neighbour's port |
| [narrow-tunnel](bugs/narrow-tunnel.md) | Behind a tunnel that lost packets of 1,280 bytes, a site was ready and every operation failed |
| [new-key-frees-sold-power](bugs/new-key-frees-sold-power.md) | A liar's new key freed power that its site had sold |
| [new-key-lacks-token-files](bugs/new-key-lacks-token-files.md) | The steps for a new key left out the token and TLS files |
| [new-key-signs-thiefs-claim](bugs/new-key-signs-thiefs-claim.md) | An agent signed a thief's claim with the new key |
| [no-alert-in-blackout](bugs/no-alert-in-blackout.md) | No critical alert fired when every node was down |
| [no-alert-without-targets](bugs/no-alert-without-targets.md) | No alert fired once service discovery had dropped every node |
| [old-disks-from-before-a-change](bugs/old-disks-from-before-a-change.md) | Over f disks from before a change keep the fleet down until a restart |
| [old-file-called-forged](bugs/old-file-called-forged.md) | A genuine old roster file was called forged |
| [old-fleet-serves-beside-restart](bugs/old-fleet-serves-beside-restart.md) | The old fleet served beside a restarted one |
| [older-log-drops-proof](bugs/older-log-drops-proof.md) | A start with an older log dropped the proof that a member lied |
| [one-batch-hides-the-log](bugs/one-batch-hides-the-log.md) | One batch that could not be decoded hid the rest of the log from a salvage |
| [one-collector](bugs/one-collector.md) | With one public site left, lost messages stalled updates |
| [one-fetch-for-all-seals](bugs/one-fetch-for-all-seals.md) | One liar stopped the fleet for good, since all seals of a batch shared one fetch |
| [one-path](bugs/one-path.md) | A message had one path, chosen by a guess, and a wrong guess stalled the fleet |
| [one-proof-masks-another](bugs/one-proof-masks-another.md) | One kind of proof kept a node from getting the other |
| [one-report-slows-every-agent](bugs/one-report-slows-every-agent.md) | One liar's report slowed every agent |
| [one-site-moves-alerts](bugs/one-site-moves-alerts.md) | One site could raise or silence every fleet-wide alert |
| [opening-taken-for-step](bugs/opening-taken-for-step.md) | A second program's opening was taken for the first's late step, and dropped behind a 200 |
| [operator-key-lost](bugs/operator-key-lost.md) | The documented steps, or one file name, lost the operator's key for good |
| [operators-file-after-restart](bugs/operators-file-after-restart.md) | After a restart the operator's file never became current, and let a restored site serve the old roster |
| [overtaken-step-drops-update](bugs/overtaken-step-drops-update.md) | An overtaken step made a plain update give way to an older value |
| [overview-says-never-written](bugs/overview-says-never-written.md) | The overview said that written slots never were |
| [owner-cut-off-from-cutter](bugs/owner-cut-off-from-cutter.md) | An owner that could not reach a standing cutter waited for its slot's turn |
| [owner-left-out](bugs/owner-left-out.md) | Liars that cut first in every round left an owner out for up to 3n rounds |
| [owner-waits-ever-longer](bugs/owner-waits-ever-longer.md) | An owner's wait was fed by its own earlier waits |
| [page-own-age-unknown](bugs/page-own-age-unknown.md) | The page's own site had no age while it wrote, and five small faults |
| [page-search-opens-wrong-site](bugs/page-search-opens-wrong-site.md) | The page's search opened the wrong site |
| [page-stays-green](bugs/page-stays-green.md) | The page stayed green after its node went silent |
| [parallel-changes-lose-one](bugs/parallel-changes-lose-one.md) | Of two changes signed at once, one was lost |
| [pause-passes-for-a-queue](bugs/pause-passes-for-a-queue.md) | After a pause, small updates timed out at owners that had written large ones |
| [pause-taken-for-full-link](bugs/pause-taken-for-full-link.md) | A pause was taken for a full link, and never forgotten |
| [pilot-reveals-tracer](bugs/pilot-reveals-tracer.md) | A pilot gave away its tracer's number |
| [polls-starve-rounds](bugs/polls-starve-rounds.md) | On full processors, polls took all the time and no round ended |
| [proofs-forgotten-at-a-change](bugs/proofs-forgotten-at-a-change.md) | A proven liar wrote again after each change of roster |
| [proven-liar-keeps-writing](bugs/proven-liar-keeps-writing.md) | A proven liar went on writing |
| [proxy-without-http2](bugs/proxy-without-http2.md) | Behind a default nginx the commands gave the wrong advice and the wrong status |
| [public-sites-die-together](bugs/public-sites-die-together.md) | Public sites that died together were waited for one by one |
| [python-calls-starve](bugs/python-calls-starve.md) | The Python client collapsed past 100 calls at once |
| [queue-outlasts-full-links](bugs/queue-outlasts-full-links.md) | Updates stalled for seconds after full links had cleared |
| [readiness-outlasts-quorum](bugs/readiness-outlasts-quorum.md) | Readiness outlasted a lost quorum by 10 s |
| [ready-before-disk-is-sound](bugs/ready-before-disk-is-sound.md) | A node said that it was ready while its disk was still empty |
| [ready-while-timing-out](bugs/ready-while-timing-out.md) | A node said that it served while every operation there timed out |
| [real-hosts-refused](bugs/real-hosts-refused.md) | Host lists that the release took were refused as holding a placeholder |
| [refusals-starve-writer](bugs/refusals-starve-writer.md) | A replaced program that went on sending made its successor's updates time out |
| [refused-cut-stands](bugs/refused-cut-stands.md) | Cutters repeated a refused cut for as long again as an outage had lasted |
| [refused-stream-fails-lines](bugs/refused-stream-fails-lines.md) | The Rust client failed requests that a proxy had no room for |
| [repeated-upgrade-loses-previous](bugs/repeated-upgrade-loses-previous.md) | A repeated upgrade overwrote the previous release |
| [replaced-writer-returns](bugs/replaced-writer-returns.md) | A replaced writer's step was saved after a disaster |
| [replaced-writer-still-writes](bugs/replaced-writer-still-writes.md) | A writer that had been replaced still got 200, and undid its successor's opening |
| [restart-enacts-refused-change](bugs/restart-enacts-refused-change.md) | A restart carried out a refused change without a word |
| [restart-loses-last-round](bugs/restart-loses-last-round.md) | A restart lost an acknowledged update that the survivors' disks held |
| [restarted-node-never-musters](bugs/restarted-node-never-musters.md) | A restarted node never mustered |
| [restored-data-erased](bugs/restored-data-erased.md) | A node erased restored data as it started |
| [retired-site-frees-sold-power](bugs/retired-site-frees-sold-power.md) | Retiring a dead site freed power that it had sold |
| [rivals-and-a-liars-term](bugs/rivals-and-a-liars-term.md) | On far links, a liar's term put a contested choice off for half a minute |
| [rivals-leapfrog](bugs/rivals-leapfrog.md) | A liar that held two signed rivals put the choice off for ever |
| [root-locks-the-node-out](bugs/root-locks-the-node-out.md) | A command run as root locked the node out of its log |
| [sale-falls-off-the-shelf](bugs/sale-falls-off-the-shelf.md) | Other sites' clocks pushed a sale out of a report |
| [salvage-drops-certified-values](bugs/salvage-drops-certified-values.md) | A restart dropped values that surviving disks held |
| [salvage-empty-after-change](bugs/salvage-empty-after-change.md) | After a change of roster, survivors had nothing to salvage |
| [salvage-ignores-unknown-keys](bugs/salvage-ignores-unknown-keys.md) | The salvage route ignored unknown query keys |
| [salvage-omits-vouched-shard](bugs/salvage-omits-vouched-shard.md) | A salvage left out a shard that its node had vouched with |
| [second-seal-ignored](bugs/second-seal-ignored.md) | A peer's valid seal was taken for a repeat of its invalid one |
| [second-site-on-empty-volume](bugs/second-site-on-empty-volume.md) | A fleet of one took a second site that could never vote, and stayed down |
| [seed-that-did-not-end](bugs/seed-that-did-not-end.md) | Seed 20772 seemed not to end |
| [send-queues-pass-memory-limit](bugs/send-queues-pass-memory-limit.md) | Displays whose network failed took a node to 460 MiB |
| [seqs-run-out](bugs/seqs-run-out.md) | Nothing checked that a roster's seqs run out |
| [shown-before-saved](bugs/shown-before-saved.md) | A liar's mark and a roster's proof were shown before they were saved |
| [silent-liars-hold-up-a-hand-over](bugs/silent-liars-hold-up-a-hand-over.md) | Each liar that offered a hand-over and stayed silent cost a late node a second |
| [since-keeps-mark](bugs/since-keeps-mark.md) | A scan with `since` kept a liar's mark that had been cleared |
| [site-passes-for-ready-to-upgrade](bugs/site-passes-for-ready-to-upgrade.md) | `upgrade` called a site staged or armed that would not have come through the switch |
| [sitting-relay](bugs/sitting-relay.md) | A lying relay passed probes and sat on the real messages, and was never left |
| [slow-clock-lowers-claim](bugs/slow-clock-lowers-claim.md) | A clock in 1970 lowered a claim |
| [slow-first-try](bugs/slow-first-try.md) | On a slow link, each dial of a name with two addresses gave up the good one |
| [slow-quorum-stalls](bugs/slow-quorum-stalls.md) | A quorum that needed its slow members missed the timeout on a quarter of the seeds |
| [slow-rounds-stretch-later-waits](bugs/slow-rounds-stretch-later-waits.md) | Pauses stretched every wait of a round, and only a finished round undid that |
| [stage-passes-exposed-api](bugs/stage-passes-exposed-api.md) | `upgrade stage` passed settings with which the node then refused to start |
| [staggered-boot-stalls](bugs/staggered-boot-stalls.md) | Nodes that started early took the wait for their peers' speed |
| [node-stays-behind-among-liars](bugs/node-stays-behind-among-liars.md) | One node of 600 stayed behind among liars (open) |
| [stall-after-one-pause](bugs/stall-after-one-pause.md) | Operations stalled for up to 30 s after one pause, and it has not been seen again |
| [stamps-after-disaster](bugs/stamps-after-disaster.md) | A site that followed a restart after a disaster refused every stamp |
| [stamps-forgotten](bugs/stamps-forgotten.md) | A node forgot its stamps and fences when it restarted |
| [stocked-seals-split-ballots](bugs/stocked-seals-split-ballots.md) | A liar with a stock of seals held a round open for 100 round trips |
| [submit-counts-dead-site](bugs/submit-counts-dead-site.md) | `submit` counted on a site that had just died, and the fleet stopped |
| [submit-leaves-no-quorum](bugs/submit-leaves-no-quorum.md) | `submit` took changes that left the running sites unable to serve |
| [takeover-starves](bugs/takeover-starves.md) | A new agent 60 ms from its node never took over from a running one |
| [takeover-undoes-sale](bugs/takeover-undoes-sale.md) | An agent that took over from a running one erased its last sale |
| [thiefs-claim-outlives-its-mark](bugs/thiefs-claim-outlives-its-mark.md) | A thief's claim was believed when too few agents had seen its mark |
| [advocates-end-every-round](bugs/advocates-end-every-round.md) | Advocates' cuts ended every round, so no wave was cut |
| [liars-fill-memory](bugs/liars-fill-memory.md) | Nothing bounded the sum of waiting requests, or of pooled entries |
| [unread-peer-shrinks-packets](bugs/unread-peer-shrinks-packets.md) | A peer that stopped reading was taken for a path that loses large packets |
| [thin-line-carries-twice](bugs/thin-line-carries-twice.md) | A full line was taken for a lossy one, and carried every small message twice |
| [thin-link-finishes-nothing](bugs/thin-link-finishes-nothing.md) | A site on a very thin link finishes nothing |
| [to-json-drops-evidence](bugs/to-json-drops-evidence.md) | Python's `to_json()` dropped the evidence against a liar |
| [totals-row-becomes-members](bugs/totals-row-becomes-members.md) | A row of totals or a placeholder in a host list became members |
| [turns-follow-unshared-measure](bugs/turns-follow-unshared-measure.md) | Large values held up small ones, since nodes disagreed on whose turn it was |
| [unread-watches](bugs/unread-watches.md) | Four unread watches stalled every call of a Rust client |
| [unsaved-proof-replaces-later](bugs/unsaved-proof-replaces-later.md) | A proof that could not be saved later replaced a newer one |
| [unsubmitted-change-keeps-fleet-down](bugs/unsubmitted-change-keeps-fleet-down.md) | A change that was never submitted kept a healthy fleet down after a blackout |
| [unsubmitted-change-shuts-out-site](bugs/unsubmitted-change-shuts-out-site.md) | A change that was never submitted kept its sites from starting, or moved their port |
| [useless-vouches-crowd-out](bugs/useless-vouches-crowd-out.md) | Useless vouches crowded out the one that a round needed |
| [verify-passes-salvage-text](bugs/verify-passes-salvage-text.md) | `verify` passed a file with any text in `proof.beyond` |
| [verify-unsigned-text](bugs/verify-unsigned-text.md) | `verify` accepted a forged answer after a true one, and unknown keys |
| [views-asked-of-collectors](bugs/views-asked-of-collectors.md) | A region that had fallen behind asked a few collectors for all its views |
| [votes-bind-only-a-number](bugs/votes-bind-only-a-number.md) | A certificate of one roster was valid under any other with its number |
| [vouches-slow-after-outage](bugs/vouches-slow-after-outage.md) | After a long outage, a liar's cuts had slowed every cutter's vouches |
| [watch-at-retired-node-never-ends](bugs/watch-at-retired-node-never-ends.md) | A watch at a retired node showed an old view for ever |
| [watch-begins-below-scan](bugs/watch-begins-below-scan.md) | A watch began below a scan that the same node had answered |
| [watch-goes-back-after-blackout](bugs/watch-goes-back-after-blackout.md) | After a blackout a watch showed older values than before |
| [watch-hangs](bugs/watch-hangs.md) | `stillframe watch` hung for ever when its node went silent |
| [watch-misses-retirement](bugs/watch-misses-retirement.md) | A watch missed a retirement |
| [withdraw-hides-a-change-in-force](bugs/withdraw-hides-a-change-in-force.md) | `withdraw` did not say that one of two changes was in force |
| [withdrawn-change-comes-into-force](bugs/withdrawn-change-comes-into-force.md) | `withdraw` succeeded, and the change came into force |
| [withdrawn-restart-strands-site](bugs/withdrawn-restart-strands-site.md) | A site that began a withdrawn restart never came back |
| [withheld-certificates](bugs/withheld-certificates.md) | A scanner from which its whole region keeps certificates is slower by over half |
| [write-covers-synced-bytes](bugs/write-covers-synced-bytes.md) | A power cut in mid-write destroyed records that had been synced |
| [writers-shared](bugs/writers-shared.md) | A new writer's first value was dropped, and two agents got one writer |
| [wrong-dns-answer](bugs/wrong-dns-answer.md) | One wrong DNS answer erased the addresses that worked |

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
