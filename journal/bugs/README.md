# Bugs

There is one file for each bug that was found after 0.2.0, listed here by its cause. Each describes the code of its time. Those that are still open are among [the known issues](../../docs/limits.md#known-issues).

[cost-of-the-fixes](../cost-of-the-fixes.md) has what the fixes in 0.3.0 cost together. Suspicions that were followed up are in [leads-disks-and-rosters](../leads-disks-and-rosters.md),
[leads-clients](../leads-clients.md), [leads-liars](../leads-liars.md) and [leads-networks](../leads-networks.md).

## A disk or a process had forgotten its past, and was believed

| Entry | What went wrong |
|---|---|
| [claim-sets-value-back](claim-sets-value-back.md) | A reservation after a lost disk made a slot show V1, V2 and V1 |
| [client-accepts-earlier-round](client-accepts-earlier-round.md) | A client took a stale scan from a restored backup |
| [current-file-serves-earlier-roster](current-file-serves-earlier-roster.md) | A restored site with the current file served an earlier roster |
| [earlier-roster-serves](earlier-roster-serves.md) | Restored backups served an earlier roster, and images of disks still can |
| [ended-roster-rejoins-in-silence](ended-roster-rejoins-in-silence.md) | A node that had served an ended roster rejoined in silence, and could sign a seq again |
| [fence-serves-twice-after-restart](fence-serves-twice-after-restart.md) | After a node's restart, a lower fence replaced a value that scans had shown |
| [first-log-believed-twice](first-log-believed-twice.md) | Where a mount failed, nodes served an empty view from the log that `keygen` had made |
| [forgotten-hand-over](forgotten-hand-over.md) | A forgotten vote to hand over let a later liar begin the next roster on an old view |
| [forgotten-vote](forgotten-vote.md) | A vote that a restored disk forgot stayed good for ever, and lost an acknowledged update |
| [lost-sector-passes-for-torn](lost-sector-passes-for-torn.md) | A synced sector that was lost together with the receipt passed for a torn tail |
| [old-disks-from-before-a-change](old-disks-from-before-a-change.md) | Over f disks from before a change keep the fleet down until a restart |
| [older-log-drops-proof](older-log-drops-proof.md) | A start with an older log dropped the proof that a member lied |
| [operators-file-after-restart](operators-file-after-restart.md) | After a restart the operator's file never became current, and let a restored site serve the old roster |
| [proofs-forgotten-at-a-change](proofs-forgotten-at-a-change.md) | A proven liar wrote again after each change of roster |
| [replaced-writer-returns](replaced-writer-returns.md) | A replaced writer's step was saved after a disaster |
| [stamps-after-disaster](stamps-after-disaster.md) | A site that followed a restart after a disaster refused every stamp |
| [stamps-forgotten](stamps-forgotten.md) | A node forgot its stamps and fences when it restarted |
| [watch-goes-back-after-blackout](watch-goes-back-after-blackout.md) | After a blackout a watch showed older values than before |

## A rule or a check left a case out

| Entry | What went wrong |
|---|---|
| [agent-ends-at-rate-limit](agent-ends-at-rate-limit.md) | The example agent's `reserve` raised at a light site's rate limit |
| [calls-wait-at-retired-node](calls-wait-at-retired-node.md) | Calls in flight at a node that was retired waited out their whole timeout |
| [evidence-of-a-later-roster](evidence-of-a-later-roster.md) | A proof could hold evidence that its own roster cannot check |
| [first-scans-after-restart-unproven](first-scans-after-restart-unproven.md) | The first scans after a restart failed `verify` |
| [hidden-site-ignores-file](hidden-site-ignores-file.md) | A hidden site never dialled the addresses in a file with no certificate |
| [late-hand-over](late-hand-over.md) | A key that had been replaced or retired wrote after `submit` had returned |
| [mark-shed-at-roster-change](mark-shed-at-roster-change.md) | A liar shed its mark at the next change of the roster |
| [moved-site-takes-wrong-port](moved-site-takes-wrong-port.md) | A site that moved between shared hosts could not listen, or took a neighbour's port |
| [mqtt-cleared-message-stays](mqtt-cleared-message-stays.md) | A retained message that was cleared in an outage stayed |
| [mqtt-frozen-topic](mqtt-frozen-topic.md) | A full slot showed an old charge, and no error named it |
| [mqtt-old-message-returns](mqtt-old-message-returns.md) | A reconnection set a topic back to an old retained message |
| [mqtt-outage-erases-topic](mqtt-outage-erases-topic.md) | An outage of the broker erased a full slot's largest topic |
| [old-fleet-serves-beside-restart](old-fleet-serves-beside-restart.md) | The old fleet served beside a restarted one |
| [proven-liar-keeps-writing](proven-liar-keeps-writing.md) | A proven liar went on writing |
| [restart-enacts-refused-change](restart-enacts-refused-change.md) | A restart carried out a refused change without a word |
| [restarted-node-never-musters](restarted-node-never-musters.md) | A restarted node never mustered |
| [rivals-leapfrog](rivals-leapfrog.md) | A liar that held two signed rivals put the choice off for ever |
| [second-site-on-empty-volume](second-site-on-empty-volume.md) | A fleet of one took a second site that could never vote, and stayed down |
| [seqs-run-out](seqs-run-out.md) | Nothing checked that a roster's seqs run out |
| [submit-leaves-no-quorum](submit-leaves-no-quorum.md) | `submit` took changes that left the running sites unable to serve |
| [unsubmitted-change-keeps-fleet-down](unsubmitted-change-keeps-fleet-down.md) | A change that was never submitted kept a healthy fleet down after a blackout |
| [unsubmitted-change-shuts-out-site](unsubmitted-change-shuts-out-site.md) | A change that was never submitted kept its sites from starting, or moved their port |
| [votes-bind-only-a-number](votes-bind-only-a-number.md) | A certificate of one roster was valid under any other with its number |
| [watch-at-retired-node-never-ends](watch-at-retired-node-never-ends.md) | A watch at a retired node showed an old view for ever |
| [watch-misses-retirement](watch-misses-retirement.md) | A watch missed a retirement |
| [withdraw-hides-a-change-in-force](withdraw-hides-a-change-in-force.md) | `withdraw` did not say that one of two changes was in force |
| [withdrawn-change-comes-into-force](withdrawn-change-comes-into-force.md) | `withdraw` succeeded, and the change came into force |
| [withdrawn-restart-strands-site](withdrawn-restart-strands-site.md) | A site that began a withdrawn restart never came back |

## The last copy was overwritten, or was not read

| Entry | What went wrong |
|---|---|
| [damaged-log-gives-no-salvage](damaged-log-gives-no-salvage.md) | A backup of a running site gave no salvage |
| [failed-start-loses-salvage](failed-start-loses-salvage.md) | A damaged log gave no salvage once the first start on it had failed |
| [follower-keeps-no-old-log](follower-keeps-no-old-log.md) | A site that followed a restart by itself kept no copy of its old log |
| [kept-log-overwritten](kept-log-overwritten.md) | A second `begin` overwrote the only copy of the old log |
| [one-batch-hides-the-log](one-batch-hides-the-log.md) | One batch that could not be decoded hid the rest of the log from a salvage |
| [operator-key-lost](operator-key-lost.md) | The documented steps, or one file name, lost the operator's key for good |
| [repeated-upgrade-loses-previous](repeated-upgrade-loses-previous.md) | A repeated upgrade overwrote the previous release |
| [restart-loses-last-round](restart-loses-last-round.md) | A restart lost an acknowledged update that the survivors' disks held |
| [restored-data-erased](restored-data-erased.md) | A node erased restored data as it started |
| [salvage-drops-certified-values](salvage-drops-certified-values.md) | A restart dropped values that surviving disks held |
| [salvage-empty-after-change](salvage-empty-after-change.md) | After a change of roster, survivors had nothing to salvage |
| [salvage-omits-vouched-shard](salvage-omits-vouched-shard.md) | A salvage left out a shard that its node had vouched with |
| [to-json-drops-evidence](to-json-drops-evidence.md) | Python's `to_json()` dropped the evidence against a liar |
| [unsaved-proof-replaces-later](unsaved-proof-replaces-later.md) | A proof that could not be saved later replaced a newer one |
| [write-covers-synced-bytes](write-covers-synced-bytes.md) | A power cut in mid-write destroyed records that had been synced |
| [wrong-dns-answer](wrong-dns-answer.md) | One wrong DNS answer erased the addresses that worked |

## Steps were not atomic, or showed before they were saved

| Entry | What went wrong |
|---|---|
| [early-signal-kills-node](early-signal-kills-node.md) | A reload just after the start killed the node |
| [empty-key-on-a-full-disk](empty-key-on-a-full-disk.md) | A full disk left an empty key file |
| [half-a-cluster](half-a-cluster.md) | An interrupted `init` or `up` left half a cluster that blocked the next |
| [init-again-half-a-cluster](init-again-half-a-cluster.md) | A second `init` completed a cluster of which half had been removed |
| [init-not-synced](init-not-synced.md) | `init` ended before its keys and rosters were safe on disk |
| [interrupted-keygen](interrupted-keygen.md) | A `keygen` that was cut short left a folder that the next one refused |
| [parallel-changes-lose-one](parallel-changes-lose-one.md) | Of two changes signed at once, one was lost |
| [ready-before-disk-is-sound](ready-before-disk-is-sound.md) | A node said that it was ready while its disk was still empty |
| [shown-before-saved](shown-before-saved.md) | A liar's mark and a roster's proof were shown before they were saved |
| [watch-begins-below-scan](watch-begins-below-scan.md) | A watch began below a scan that the same node had answered |

## Requests or processes raced, and nothing ordered them

| Entry | What went wrong |
|---|---|
| [abandoned-opening](abandoned-opening.md) | An opening that was given up on undid a later sale |
| [agent-sells-after-give-back](agent-sells-after-give-back.md) | The example agent sold a claim for which it had sent a give-back |
| [agent-stops-with-no-successor](agent-stops-with-no-successor.md) | An agent took itself for replaced, and its site was left with none |
| [copy-outruns-far-original](copy-outruns-far-original.md) | A copy near the fleet signed before an original on a slow link could stop it |
| [copy-stops-original](copy-stops-original.md) | A stray copy of a node stopped the original, or was not stopped |
| [earlier-twin-stops](earlier-twin-stops.md) | Of two processes with one key that started almost together, the earlier could stop |
| [failed-fence-shuts-out](failed-fence-shuts-out.md) | A fenced update that timed out shut its writer out of a quiet fleet |
| [fence-serves-twice](fence-serves-twice.md) | A late fenced update replaced a newer one that had timed out and was saved |
| [late-update-undoes-newer](late-update-undoes-newer.md) | A client's older update replaced its newer, acknowledged one |
| [mqtt-lost-acknowledgment](mqtt-lost-acknowledgment.md) | A topic went back after a lost acknowledgment |
| [mqtt-restart-undoes-write](mqtt-restart-undoes-write.md) | A restarted bridge undid its last write |
| [opening-taken-for-step](opening-taken-for-step.md) | A second program's opening was taken for the first's late step, and dropped behind a 200 |
| [overtaken-step-drops-update](overtaken-step-drops-update.md) | An overtaken step made a plain update give way to an older value |
| [replaced-writer-still-writes](replaced-writer-still-writes.md) | A writer that had been replaced still got 200, and undid its successor's opening |
| [takeover-starves](takeover-starves.md) | A new agent 60 ms from its node never took over from a running one |
| [takeover-undoes-sale](takeover-undoes-sale.md) | An agent that took over from a running one erased its last sale |
| [writers-shared](writers-shared.md) | A new writer's first value was dropped, and two agents got one writer |

## An agent trusted a claim or a clock that could be wrong

[Reservations](../reservations.md) have replaced all of these fixes.

| Entry | What went wrong |
|---|---|
| [disaster-frees-sold-power](disaster-frees-sold-power.md) | Agents sold a period's power again after a restart from a saved view |
| [new-key-frees-sold-power](new-key-frees-sold-power.md) | A liar's new key freed power that its site had sold |
| [new-key-signs-thiefs-claim](new-key-signs-thiefs-claim.md) | An agent signed a thief's claim with the new key |
| [retired-site-frees-sold-power](retired-site-frees-sold-power.md) | Retiring a dead site freed power that it had sold |
| [sale-falls-off-the-shelf](sale-falls-off-the-shelf.md) | Other sites' clocks pushed a sale out of a report |
| [slow-clock-lowers-claim](slow-clock-lowers-claim.md) | A clock in 1970 lowered a claim |
| [thiefs-claim-outlives-its-mark](thiefs-claim-outlives-its-mark.md) | A thief's claim was believed when too few agents had seen its mark |

## Two things were taken for one

| Entry | What went wrong |
|---|---|
| [equal-values-keep-fleet-down](equal-values-keep-fleet-down.md) | Equal values, then a blackout, kept the fleet down for good |
| [first-cut-served-last](first-cut-served-last.md) | A voter served the round's first cut after all its rivals |
| [one-fetch-for-all-seals](one-fetch-for-all-seals.md) | One liar stopped the fleet for good, since all seals of a batch shared one fetch |
| [one-proof-masks-another](one-proof-masks-another.md) | One kind of proof kept a node from getting the other |
| [pause-passes-for-a-queue](pause-passes-for-a-queue.md) | After a pause, small updates timed out at owners that had written large ones |
| [pause-taken-for-full-link](pause-taken-for-full-link.md) | A pause was taken for a full link, and never forgotten |
| [second-seal-ignored](second-seal-ignored.md) | A peer's valid seal was taken for a repeat of its invalid one |
| [since-keeps-mark](since-keeps-mark.md) | A scan with `since` kept a liar's mark that had been cleared |
| [thin-line-carries-twice](thin-line-carries-twice.md) | A full line was taken for a lossy one, and carried every small message twice |
| [unread-peer-shrinks-packets](unread-peer-shrinks-packets.md) | A peer that stopped reading was taken for a path that loses large packets |

## A wait followed a stale measurement, or the wrong clock

| Entry | What went wrong |
|---|---|
| [armed-upgrade-switches-early](armed-upgrade-switches-early.md) | An armed upgrade switched early once the clock was set right |
| [clock-stops-in-suspend](clock-stops-in-suspend.md) | R17's clock stopped while a machine was suspended |
| [dead-connection-kept](dead-connection-kept.md) | A Rust client went on using a connection that had gone silent |
| [forgotten-connection](forgotten-connection.md) | A site without UDP lost nearly 5 s whenever its router forgot its connections |
| [hand-over-waits-outlast-an-outage](hand-over-waits-outlast-an-outage.md) | After an outage, a late node sat out long waits for the hand-over, and one liar could have several |
| [large-owner-misses-rounds](large-owner-misses-rounds.md) | An owner of large values missed many rounds |
| [large-salvage-times-out](large-salvage-times-out.md) | A large salvage missed the timeout of 5 s |
| [large-value-waits-for-turn](large-value-waits-for-turn.md) | A large value waited past the timeout for its turn, on idle links |
| [owner-waits-ever-longer](owner-waits-ever-longer.md) | An owner's wait was fed by its own earlier waits |
| [queue-outlasts-full-links](queue-outlasts-full-links.md) | Updates stalled for seconds after full links had cleared |
| [refused-cut-stands](refused-cut-stands.md) | Cutters repeated a refused cut for as long again as an outage had lasted |
| [rivals-and-a-liars-term](rivals-and-a-liars-term.md) | On far links, a liar's term put a contested choice off for half a minute |
| [slow-first-try](slow-first-try.md) | On a slow link, each dial of a name with two addresses gave up the good one |
| [slow-quorum-stalls](slow-quorum-stalls.md) | A quorum that needed its slow members missed the timeout on a quarter of the seeds |
| [slow-rounds-stretch-later-waits](slow-rounds-stretch-later-waits.md) | Pauses stretched every wait of a round, and only a finished round undid that |
| [staggered-boot-stalls](staggered-boot-stalls.md) | Nodes that started early took the wait for their peers' speed |
| [turns-follow-unshared-measure](turns-follow-unshared-measure.md) | Large values held up small ones, since nodes disagreed on whose turn it was |
| [vouches-slow-after-outage](vouches-slow-after-outage.md) | After a long outage, a liar's cuts had slowed every cutter's vouches |
| [watch-hangs](watch-hangs.md) | `stillframe watch` hung for ever when its node went silent |

## Lateness made more work, or nothing paced the work

| Entry | What went wrong |
|---|---|
| [advocates-end-every-round](advocates-end-every-round.md) | Advocates' cuts ended every round, so no wave was cut |
| [large-values-fill-links](large-values-fill-links.md) | Large values on full links never finished |
| [lateness-makes-work](lateness-makes-work.md) | On full processors, lateness made more cuts, questions and probes |
| [mqtt-fetches-all-again](mqtt-fetches-all-again.md) | The bridge fetched all retained messages every 5 s |
| [mqtt-limit-by-trial](mqtt-limit-by-trial.md) | At a full light site the bridge wrote every 25 s |
| [polls-starve-rounds](polls-starve-rounds.md) | On full processors, polls took all the time and no round ended |
| [thin-link-finishes-nothing](thin-link-finishes-nothing.md) | A site on a very thin link finishes nothing |
| [views-asked-of-collectors](views-asked-of-collectors.md) | A region that had fallen behind asked a few collectors for all its views |

## Something shared had no bound, or no fair turns

| Entry | What went wrong |
|---|---|
| [crowd-resets-writer](crowd-resets-writer.md) | A crowd that did not read had a healthy writer's connections reset |
| [cut-repeated-for-every-liar](cut-repeated-for-every-liar.md) | Liars could have a cut sent again to every voter, until no round ended |
| [cutter-loses-own-vouch](cutter-loses-own-vouch.md) | After an outage, no cut was sealed because each cutter had lost its own vouch |
| [flood-delays-newcomers](flood-delays-newcomers.md) | A flood of handshakes from one address made new clients with the token fail |
| [floods-by-a-member](floods-by-a-member.md) | One member's flood of datagrams drowned the others', and bundles were read at any rate |
| [idle-memory-growth](idle-memory-growth.md) | One liar made an idle node's memory grow without bound |
| [large-salvage-is-reset](large-salvage-is-reset.md) | A large salvage broke off on every try |
| [liars-fill-memory](liars-fill-memory.md) | Nothing bounded the sum of waiting requests, or of pooled entries |
| [long-history](long-history.md) | A member that had missed over 1 MiB of changes never caught up |
| [one-report-slows-every-agent](one-report-slows-every-agent.md) | One liar's report slowed every agent |
| [python-calls-starve](python-calls-starve.md) | The Python client collapsed past 100 calls at once |
| [refusals-starve-writer](refusals-starve-writer.md) | A replaced program that went on sending made its successor's updates time out |
| [send-queues-pass-memory-limit](send-queues-pass-memory-limit.md) | Displays whose network failed took a node to 460 MiB |
| [stocked-seals-split-ballots](stocked-seals-split-ballots.md) | A liar with a stock of seals held a round open for 100 round trips |
| [unread-watches](unread-watches.md) | Four unread watches stalled every call of a Rust client |
| [useless-vouches-crowd-out](useless-vouches-crowd-out.md) | Useless vouches crowded out the one that a round needed |

## Progress rested on one peer, path or address

| Entry | What went wrong |
|---|---|
| [changing-wrong-answers](changing-wrong-answers.md) | While DNS gave wrong answers that kept changing, the address that worked was never dialled |
| [dead-public-sites-asked-first](dead-public-sites-asked-first.md) | Values were sought at dead public sites before live hidden ones |
| [dials-stick-on-dead-address](dials-stick-on-dead-address.md) | Dials stuck on a name's dead address |
| [hand-over-asked-of-a-liar](hand-over-asked-of-a-liar.md) | A late node asked only a liar for the hand-over, and the fleet stayed down |
| [lossy-links-with-f-down](lossy-links-with-f-down.md) | With f sites down, links that lost a tenth stalled updates |
| [lossy-udp](lossy-udp.md) | A line that lost most datagrams never fell back to TCP |
| [one-collector](one-collector.md) | With one public site left, lost messages stalled updates |
| [one-path](one-path.md) | A message had one path, chosen by a guess, and a wrong guess stalled the fleet |
| [owner-cut-off-from-cutter](owner-cut-off-from-cutter.md) | An owner that could not reach a standing cutter waited for its slot's turn |
| [owner-left-out](owner-left-out.md) | Liars that cut first in every round left an owner out for up to 3n rounds |
| [public-sites-die-together](public-sites-die-together.md) | Public sites that died together were waited for one by one |
| [silent-liars-hold-up-a-hand-over](silent-liars-hold-up-a-hand-over.md) | Each liar that offered a hand-over and stayed silent cost a late node a second |
| [withheld-certificates](withheld-certificates.md) | A scanner from which its whole region keeps certificates is slower by over half |

## A liar's word was believed

| Entry | What went wrong |
|---|---|
| [captured-fleet](captured-fleet.md) | One liar made public sites take themselves for hidden, and itself for their only relay |
| [forwarding](forwarding.md) | A relay could repeat or drop a hidden member's messages, and any member could flood a third through one |
| [framed-relay](framed-relay.md) | A liar spoke ill of the correct relay, and won back the ways that had left it |
| [one-site-moves-alerts](one-site-moves-alerts.md) | One site could raise or silence every fleet-wide alert |
| [pilot-reveals-tracer](pilot-reveals-tracer.md) | A pilot gave away its tracer's number |
| [sitting-relay](sitting-relay.md) | A lying relay passed probes and sat on the real messages, and was never left |

## A status claimed more than the node knew

| Entry | What went wrong |
|---|---|
| [hung-disk-not-shown](hung-disk-not-shown.md) | A hung disk stayed in the margin |
| [margin-counts-the-dead](margin-counts-the-dead.md) | The margin counted dead members after a start or a pause |
| [margin-counts-the-laggard](margin-counts-the-laggard.md) | The margin counted a site that could not keep up, and status showed old waits |
| [no-alert-in-blackout](no-alert-in-blackout.md) | No critical alert fired when every node was down |
| [no-alert-without-targets](no-alert-without-targets.md) | No alert fired once service discovery had dropped every node |
| [overview-says-never-written](overview-says-never-written.md) | The overview said that written slots never were |
| [page-own-age-unknown](page-own-age-unknown.md) | The page's own site had no age while it wrote, and five small faults |
| [page-stays-green](page-stays-green.md) | The page stayed green after its node went silent |
| [readiness-outlasts-quorum](readiness-outlasts-quorum.md) | Readiness outlasted a lost quorum by 10 s |
| [ready-while-timing-out](ready-while-timing-out.md) | A node said that it served while every operation there timed out |
| [site-passes-for-ready-to-upgrade](site-passes-for-ready-to-upgrade.md) | `upgrade` called a site staged or armed that would not have come through the switch |
| [submit-counts-dead-site](submit-counts-dead-site.md) | `submit` counted on a site that had just died, and the fleet stopped |

## Input or a result was checked too little, or wrongly

| Entry | What went wrong |
|---|---|
| [dotted-placeholder](dotted-placeholder.md) | `t.b.d.` and `0.0.0.0` in a host list became members in silence |
| [empty-file-is-staged](empty-file-is-staged.md) | An empty file was staged as the next release |
| [host-list-loses-rows](host-list-loses-rows.md) | A host list lost rows in silence |
| [lines-exit-status](lines-exit-status.md) | `update --lines` said "no effect" after it had saved lines |
| [lost-output-passes-for-success](lost-output-passes-for-success.md) | `roster show` and `--dry-run` reported success although their output was lost |
| [mqtt-certificate-advice](mqtt-certificate-advice.md) | The bridge's advice on certificates misled |
| [mqtt-signs-thiefs-topics](mqtt-signs-thiefs-topics.md) | After a new key, the bridge signed a thief's topics |
| [old-file-called-forged](old-file-called-forged.md) | A genuine old roster file was called forged |
| [page-search-opens-wrong-site](page-search-opens-wrong-site.md) | The page's search opened the wrong site |
| [real-hosts-refused](real-hosts-refused.md) | Host lists that the release took were refused as holding a placeholder |
| [salvage-ignores-unknown-keys](salvage-ignores-unknown-keys.md) | The salvage route ignored unknown query keys |
| [stage-passes-exposed-api](stage-passes-exposed-api.md) | `upgrade stage` passed settings with which the node then refused to start |
| [totals-row-becomes-members](totals-row-becomes-members.md) | A row of totals or a placeholder in a host list became members |
| [verify-passes-salvage-text](verify-passes-salvage-text.md) | `verify` passed a file with any text in `proof.beyond` |
| [verify-unsigned-text](verify-unsigned-text.md) | `verify` accepted a forged answer after a true one, and unknown keys |

## A library, a proxy or the system did not act as assumed

| Entry | What went wrong |
|---|---|
| [answer-from-other-address](answer-from-other-address.md) | A host with two addresses answered datagrams from the wrong one |
| [closed-output-aborts](closed-output-aborts.md) | Commands aborted on a closed output, some after they had changed files |
| [goaway-fails-unsent-requests](goaway-fails-unsent-requests.md) | The Rust client failed requests that a closing connection had turned away |
| [large-alignment-stops-node](large-alignment-stops-node.md) | A file system that wants over 4 KiB of alignment stopped the node |
| [memory-kept-after-a-restart](memory-kept-after-a-restart.md) | The allocator kept what reading the log had taken |
| [mqtt-connections-mixed](mqtt-connections-mixed.md) | The bridge took one connection's packets for the next's |
| [mqtt-dropped-message-ignored](mqtt-dropped-message-ignored.md) | The bridge ignored a retained message that the broker had dropped |
| [mqtt-ipv6-tls](mqtt-ipv6-tls.md) | `mqtts://[::1]` never connected |
| [mqtt-large-message-blocks](mqtt-large-message-blocks.md) | One large retained message on a slow link blocked the bridge |
| [mqtt-shared-filter](mqtt-shared-filter.md) | A restart with a shared filter emptied the slot |
| [narrow-tunnel](narrow-tunnel.md) | Behind a tunnel that lost packets of 1,280 bytes, a site was ready and every operation failed |
| [old-cbor2-spoils-values](old-cbor2-spoils-values.md) | The Python client returned bytes that nobody wrote |
| [proxy-without-http2](proxy-without-http2.md) | Behind a default nginx the commands gave the wrong advice and the wrong status |
| [refused-stream-fails-lines](refused-stream-fails-lines.md) | The Rust client failed requests that a proxy had no room for |
| [root-locks-the-node-out](root-locks-the-node-out.md) | A command run as root locked the node out of its log |
| [setting-turns-token-off](setting-turns-token-off.md) | Any `--set` turned the package's token off |

## A test or a document was at fault

| Entry | What went wrong |
|---|---|
| [blackout-fixes-untested](blackout-fixes-untested.md) | The fixes for a blackout of 600 had no test |
| [chance-failures-in-ci](chance-failures-in-ci.md) | Five checks failed by chance |
| [documents-disagree](documents-disagree.md) | The documents contradicted each other in 24 places |
| [hub-tests-weakened](hub-tests-weakened.md) | Two tests of hubs faulted only a fixed third of them |
| [new-key-lacks-token-files](new-key-lacks-token-files.md) | The steps for a new key left out the token and TLS files |
| [seed-that-did-not-end](seed-that-did-not-end.md) | Seed 20772 seemed not to end |

## The cause is not known

| Entry | What went wrong |
|---|---|
| [node-stays-behind-among-liars](node-stays-behind-among-liars.md) | One node of 600 stayed behind among liars (open) |
| [bare-quorum-with-starved-voters](bare-quorum-with-starved-voters.md) | A bare quorum of 600 with starved voters stalled for 4.5 s (mostly fixed) |
| [stall-after-one-pause](stall-after-one-pause.md) | Operations stalled for up to 30 s after one pause, and it has not been seen again |
