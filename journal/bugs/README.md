# Bugs

There is one file for each bug that was found after 0.2.0, listed here by its cause. Each describes the code of its time. Those that are still open are among [the known issues](../../docs/limits.md#known-issues).

[cost-of-the-fixes](../cost-of-the-fixes.md) has what the fixes in 0.3.0 cost together. Suspicions that were followed up are in [leads-disks-and-rosters](../leads-disks-and-rosters.md),
[leads-clients](../leads-clients.md), [leads-liars](../leads-liars.md), [leads-networks](../leads-networks.md),
[leads-lost-data](../leads-lost-data.md), [leads-selling](../leads-selling.md), [leads-connectors](../leads-connectors.md), [leads-guests-and-guards](../leads-guests-and-guards.md), [leads-stress](../leads-stress.md), [leads-thin-voters](../leads-thin-voters.md) and [leads-upkeep](../leads-upkeep.md).

## A disk or a process had forgotten its past, and was believed

| Entry | What went wrong |
|---|---|
| [claim-sets-value-back](claim-sets-value-back.md) | A reservation after a lost disk made a slot show V1, V2 and V1 |
| [client-accepts-earlier-round](client-accepts-earlier-round.md) | A client took a stale scan from a restored backup |
| [client-accepts-slot-going-back](client-accepts-slot-going-back.md) | A client took a slot that had gone back |
| [current-file-serves-earlier-roster](current-file-serves-earlier-roster.md) | A restored site with the current file served an earlier roster |
| [earlier-roster-serves](earlier-roster-serves.md) | Restored backups served an earlier roster, and images of disks still can |
| [early-head-gives-no-floor](early-head-gives-no-floor.md) | Values ahead and watches gave no floor |
| [ended-roster-rejoins-in-silence](ended-roster-rejoins-in-silence.md) | A node that had served an ended roster rejoined in silence, and could sign a seq again |
| [fence-serves-twice-after-restart](fence-serves-twice-after-restart.md) | After a node's restart, a lower fence replaced a value that scans had shown |
| [first-log-believed-twice](first-log-believed-twice.md) | Where a mount failed, nodes served an empty view from the log that `keygen` had made |
| [forgotten-hand-over](forgotten-hand-over.md) | A forgotten vote to hand over let a later liar begin the next roster on an old view |
| [forgotten-vote](forgotten-vote.md) | A vote that a restored disk forgot stayed good for ever, and lost an acknowledged update |
| [guest-takes-mark-back](guest-takes-mark-back.md) | A guest took a liar's mark back when it restarted |
| [locked-folder-forgets-roster](locked-folder-forgets-roster.md) | A node that could write only to `data/` served an earlier roster |
| [lost-sector-passes-for-torn](lost-sector-passes-for-torn.md) | A synced sector that was lost together with the receipt passed for a torn tail |
| [mqtt-forgets-payloads](mqtt-forgets-payloads.md) | A busy bridge let a crash of the broker set a topic back |
| [mqtt-stale-diary](mqtt-stale-diary.md) | A moment's full disk misled the bridge's next run |
| [new-program-accepts-slot-going-back](new-program-accepts-slot-going-back.md) | A new program accepted a slot that had gone back |
| [old-disks-from-before-a-change](old-disks-from-before-a-change.md) | Over f disks from before a change keep the fleet down until a restart |
| [older-log-drops-proof](older-log-drops-proof.md) | A start with an older log dropped the proof that a member lied |
| [operators-file-after-restart](operators-file-after-restart.md) | After a restart the operator's file never became current, and let a restored site serve the old roster |
| [proofs-forgotten-at-a-change](proofs-forgotten-at-a-change.md) | A proven liar wrote again after each change of roster |
| [replaced-writer-returns](replaced-writer-returns.md) | A replaced writer's step was saved after a disaster |
| [restart-forgets-conviction](restart-forgets-conviction.md) | A restart after a disaster forgot that a key had equivocated |
| [restore-keeps-anchor](restore-keeps-anchor.md) | A restored or shortened log was believed |
| [restored-note-fails-first-update](restored-note-fails-first-update.md) | A restored light site took its own value for a spare's |
| [running-node-misses-replaced-log](running-node-misses-replaced-log.md) | A node acknowledged into a log that had been deleted |
| [stamps-after-disaster](stamps-after-disaster.md) | A site that followed a restart after a disaster refused every stamp |
| [stamps-forgotten](stamps-forgotten.md) | A node forgot its stamps and fences when it restarted |
| [trust-copy-ignores-evidence](trust-copy-ignores-evidence.md) | `trust-copy` took a word that its folder disproved |
| [watch-goes-back-after-blackout](watch-goes-back-after-blackout.md) | After a blackout a watch showed older values than before |

## A rule or a check left a case out

| Entry | What went wrong |
|---|---|
| [agent-ends-at-rate-limit](agent-ends-at-rate-limit.md) | The example agent's `reserve` raised at a light site's rate limit |
| [agent-raises-after-unsure](agent-raises-after-unsure.md) | The example agent's `reserve` raised after `unsure` |
| [apply-compares-slots](apply-compares-slots.md) | `apply` took a re-keyed site for one that stays |
| [apply-ignores-the-fleet](apply-ignores-the-fleet.md) | `apply` planned with no regard to the fleet |
| [apply-plans-blind](apply-plans-blind.md) | `apply` signed a plan with no knowledge of the dead |
| [apply-promotes-before-it-demotes-the-dead](apply-promotes-before-it-demotes-the-dead.md) | `apply` could not put a follower in a dead voter's place |
| [bad-heading-erases-names](bad-heading-erases-names.md) | One bad byte in a heading erased every site's name |
| [bid-with-zeros-gets-no-fingerprint](bid-with-zeros-gets-no-fingerprint.md) | The repeat of a bid that began with zeros was refused |
| [busy-period-fails-verify](busy-period-fails-verify.md) | `verify` rejected the true ledger of a busy period |
| [calls-wait-at-retired-node](calls-wait-at-retired-node.md) | Calls in flight at a node that was retired waited out their whole timeout |
| [claims-rest-on-words](claims-rest-on-words.md) | Three wrong counts that no view can tell from right ones |
| [clients-differ](clients-differ.md) | The two clients judged errors and URLs differently |
| [closed-pool-goes-on-selling](closed-pool-goes-on-selling.md) | A cut of a pool left a range its higher limit |
| [comma-cell-loses-row](comma-cell-loses-row.md) | `apply --retire` still retired a listed site |
| [contested-claim-still-counts](contested-claim-still-counts.md) | A claim that was refused as contested counted until its site wrote again |
| [crash-in-checkpoint-outdates-copy](crash-in-checkpoint-outdates-copy.md) | `trust-copy` refused the newest copy after a crash in a checkpoint |
| [doubt-hides-listed-claims](doubt-hides-listed-claims.md) | A site in doubt counted for less than it listed |
| [early-switch-stalls-upgrade](early-switch-stalls-upgrade.md) | A site that left 0.3.0 early, and went back, stalled the upgrade |
| [evidence-of-a-later-roster](evidence-of-a-later-roster.md) | A proof could hold evidence that its own roster cannot check |
| [exfat-ignores-anchors-date](exfat-ignores-anchors-date.md) | On exFAT, a copy passed for its log if it was made within the same second |
| [failed-checkpoint-makes-copy](failed-checkpoint-makes-copy.md) | One error in a checkpoint made an intact log count as a copy |
| [failed-write-closes-index](failed-write-closes-index.md) | After a few seconds of disk errors, the archive recorded nothing until it was restarted |
| [false-floor](false-floor.md) | A false round shuts clients out of that node |
| [false-signature-outlives-true-one](false-signature-outlives-true-one.md) | A liar's false signature outlived the true one, and a round stayed open |
| [fast-clock-is-drafted](fast-clock-is-drafted.md) | A drafted voter with a very fast clock finished nothing |
| [first-scans-after-restart-unproven](first-scans-after-restart-unproven.md) | The first scans after a restart failed `verify` |
| [free-ignores-the-calendar](free-ignores-the-calendar.md) | `free` offered power in periods that were not on sale |
| [full-list-forgets-ids](full-list-forgets-ids.md) | A full list forgets the ids of claims that hold nothing (fixed while the folder lasts) |
| [full-list-refuses-give-back](full-list-refuses-give-back.md) | A full list refused give-backs and cancellations |
| [give-back-rewrites-the-past](give-back-rewrites-the-past.md) | A give-back lowered periods that were over, and `[]` gave a whole bid back |
| [given-back-id-is-forgotten](given-back-id-is-forgotten.md) | A reservation that was given back was granted again, 200 periods later |
| [going-back-goes-astray](going-back-goes-astray.md) | Going back went too far, or forward |
| [grant-stays-unsure](grant-stays-unsure.md) | After a clean restart, a grant stayed `unsure` for good |
| [guest-stalls-after-a-set-back](guest-stalls-after-a-set-back.md) | A light site answered no scan after its voters were set back |
| [hasty-repeat-ends-patient-call](hasty-repeat-ends-patient-call.md) | A repeat with a short timeout ended a patient call as `contested` |
| [hidden-site-ignores-file](hidden-site-ignores-file.md) | A hidden site never dialled the addresses in a file with no certificate |
| [hostile-guests-fail-correct-ones](hostile-guests-fail-correct-ones.md) | Hostile guests made a correct guest's calls fail |
| [joined-site-as-second-voter](joined-site-as-second-voter.md) | A site that had run `join` could not become the second voter |
| [kept-bid-outlives-disaster](kept-bid-outlives-disaster.md) | After a disaster, `bids` offered what had been given back |
| [last-sites-wait-after-a-blackout](last-sites-wait-after-a-blackout.md) | The last sites' updates timed out after a blackout |
| [late-hand-over](late-hand-over.md) | A key that had been replaced or retired wrote after `submit` had returned |
| [late-mixed-seeds](late-mixed-seeds.md) | A few mixed seeds were late after the healing |
| [ledger-misses-go-unmarked](ledger-misses-go-unmarked.md) | Sales that were missed across a disaster or a switch of the wire version summed to 0 |
| [ledger-refuses-times](ledger-refuses-times.md) | `history ledger --from` refused a time |
| [lost-answers-hide-among-the-dead](lost-answers-hide-among-the-dead.md) | A starting node took 12 s to ask again for its last few answers |
| [lowered-limit-stalls-updates](lowered-limit-stalls-updates.md) | Updates stalled after a light site's limit was lowered |
| [many-moves-block-moves](many-moves-block-moves.md) | After 500 changes of sites, no site could move |
| [mark-shed-at-roster-change](mark-shed-at-roster-change.md) | A liar shed its mark at the next change of the roster |
| [mark-waits-for-a-steady-roster](mark-waits-for-a-steady-roster.md) | A grant is not marked while the roster keeps changing |
| [move-lifts-a-followers-cap](move-lifts-a-followers-cap.md) | Moving a follower lifted its cap |
| [moved-site-takes-wrong-port](moved-site-takes-wrong-port.md) | A site that moved between shared hosts could not listen, or took a neighbour's port |
| [mqtt-broker-crash](mqtt-broker-crash.md) | A crash of the broker set a topic back |
| [mqtt-busy-link-hides-clearing](mqtt-busy-link-hides-clearing.md) | On a busy link a cleared topic stayed for over a minute, in silence |
| [mqtt-cleared-message-stays](mqtt-cleared-message-stays.md) | A retained message that was cleared in an outage stayed |
| [mqtt-first-survey](mqtt-first-survey.md) | Topics behind a huge retained message were never saved |
| [mqtt-frozen-topic](mqtt-frozen-topic.md) | A full slot showed an old charge, and no error named it |
| [mqtt-huge-message-ends-surveys](mqtt-huge-message-ends-surveys.md) | One huge message ended its topic's surveys |
| [mqtt-last-five-seconds](mqtt-last-five-seconds.md) | The last changes before an outage were misjudged |
| [mqtt-left-out-topic](mqtt-left-out-topic.md) | A topic that had once not fitted stayed out |
| [mqtt-new-key-drops-messages](mqtt-new-key-drops-messages.md) | A new key lost messages, or signed old topics |
| [mqtt-old-message-returns](mqtt-old-message-returns.md) | A reconnection set a topic back to an old retained message |
| [mqtt-one-byte-over-limit](mqtt-one-byte-over-limit.md) | A write could be one byte over a lowered limit |
| [mqtt-opening-hides-news](mqtt-opening-hides-news.md) | After a reboot the slot kept `on`, though the broker retained `off` |
| [mqtt-outage-erases-topic](mqtt-outage-erases-topic.md) | An outage of the broker erased a full slot's largest topic |
| [mqtt-proxy-erases-topics](mqtt-proxy-erases-topics.md) | A proxy's 413 erased saved topics |
| [mqtt-refused-names](mqtt-refused-names.md) | A broker that refuses single topics kept cleared ones in the slot |
| [mqtt-restart-ignores-returning-payload](mqtt-restart-ignores-returning-payload.md) | After a restart, the bridge ignored an alarm that had come again |
| [mqtt-restart-takes-old-message](mqtt-restart-takes-old-message.md) | A restart of the bridge set a topic back |
| [mqtt-retained-again](mqtt-retained-again.md) | A message that is retained again in an outage was not followed |
| [mqtt-upgrade-keeps-old-message](mqtt-upgrade-keeps-old-message.md) | After an upgrade, the bridge ignored a message that had changed meanwhile |
| [needed-thin-voter-is-flooded](needed-thin-voter-is-flooded.md) | A quorum that needed a very thin link flooded it |
| [new-key-frees-listed-grants](new-key-frees-listed-grants.md) | A new key freed what the last one had sold |
| [old-fleet-serves-beside-restart](old-fleet-serves-beside-restart.md) | The old fleet served beside a restarted one |
| [overload-outlasts-its-load](overload-outlasts-its-load.md) | An overload went on after its load had fallen |
| [own-poll-block-never-ready](own-poll-block-never-ready.md) | A node with its own `poll_block` never got ready |
| [part-of-a-view-refuses-a-bid](part-of-a-view-refuses-a-bid.md) | A light site with a full list refused a bid in a pool that was almost empty |
| [pending-version-stops-fleet](pending-version-stops-fleet.md) | A refused `roster version` stopped the fleet later |
| [promoted-again-voter-stays-demoted](promoted-again-voter-stays-demoted.md) | A voter that missed its demotion and its promotion served no more |
| [promoted-site-cannot-stand-in](promoted-site-cannot-stand-in.md) | One voter's lost disk in a promotion kept the fleet down |
| [proven-liar-keeps-writing](proven-liar-keeps-writing.md) | A proven liar went on writing |
| [repeat-trims-an-old-list](repeat-trims-an-old-list.md) | A repeated call dropped periods from a list that an earlier process had filled |
| [repeated-submit-blames-the-token](repeated-submit-blames-the-token.md) | A repeated `submit` blames the token |
| [restart-enacts-refused-change](restart-enacts-refused-change.md) | A restart carried out a refused change without a word |
| [restart-frees-sold-period](restart-frees-sold-period.md) | `roster restart` took a period that its own salvage disproved |
| [restart-loses-a-mark](restart-loses-a-mark.md) | A restart took the mark from a grant |
| [restart-passes-over-a-site](restart-passes-over-a-site.md) | A site that `begin` had refused followed the restart, and dropped its update |
| [restarted-node-never-musters](restarted-node-never-musters.md) | A restarted node never mustered |
| [restarted-thin-voter-stays-in](restarted-thin-voter-stays-in.md) | A voter that restarted on a thin link never served |
| [reused-id-sells-old-amounts](reused-id-sells-old-amounts.md) | An id that came back got `given_back`, and the example agent sold last month's amounts |
| [rival-cuts-lose-their-turns](rival-cuts-lose-their-turns.md) | Voters took rival cuts in different orders, and a bare quorum met on none |
| [rivals-leapfrog](rivals-leapfrog.md) | A liar that held two signed rivals put the choice off for ever |
| [search-waits-among-the-dead](search-waits-among-the-dead.md) | A member that was cut off as many died was not found for minutes |
| [second-cutter-cuts-beside-first](second-cutter-cuts-beside-first.md) | A member cut beside the first cutter, which it took for late |
| [second-settle-keeps-first-period](second-settle-keeps-first-period.md) | A second `settle` carried out the period that it was to correct |
| [second-site-on-empty-volume](second-site-on-empty-volume.md) | A fleet of one took a second site that could never vote, and stayed down |
| [seqs-run-out](seqs-run-out.md) | Nothing checked that a roster's seqs run out |
| [settle-refused-for-period-0](settle-refused-for-period-0.md) | A right `settle` was refused for a period that nobody had given |
| [stage-refuses-tarball-site](stage-refuses-tarball-site.md) | `upgrade stage` refused a site whose token came from its unit |
| [submit-leaves-no-quorum](submit-leaves-no-quorum.md) | `submit` took changes that left the running sites unable to serve |
| [thin-follower-never-learns-a-change](thin-follower-never-learns-a-change.md) | A follower on 32 kbit/s never learned of a change of 90 KB |
| [tools-write-the-old-log-format](tools-write-the-old-log-format.md) | `trust-copy`, `begin` and `first-start` wrote a log in the format of wire version 8 |
| [unawaited-mark-writes-for-ever](unawaited-mark-writes-for-ever.md) | A desk could write for ever after a call had timed out |
| [undecided-claim-stays](undecided-claim-stays.md) | A claim that a crash left undecided keeps its power unsold |
| [unsubmitted-change-keeps-fleet-down](unsubmitted-change-keeps-fleet-down.md) | A change that was never submitted kept a healthy fleet down after a blackout |
| [unsubmitted-change-shuts-out-site](unsubmitted-change-shuts-out-site.md) | A change that was never submitted kept its sites from starting, or moved their port |
| [upgraded-light-site-refuses-its-grants](upgraded-light-site-refuses-its-grants.md) | An upgraded light site refused to repeat the grants of 0.4.1 |
| [votes-bind-only-a-number](votes-bind-only-a-number.md) | A certificate of one roster was valid under any other with its number |
| [watch-at-retired-node-never-ends](watch-at-retired-node-never-ends.md) | A watch at a retired node showed an old view for ever |
| [watch-misses-retirement](watch-misses-retirement.md) | A watch missed a retirement |
| [way-back-hides-give-back](way-back-hides-give-back.md) | The ledger kept a bid that was given back before the way back |
| [way-back-loses-claims](way-back-loses-claims.md) | Going back to 0.4.1 freed a retired site's sale, and erased a light site's grants |
| [withdraw-hides-a-change-in-force](withdraw-hides-a-change-in-force.md) | `withdraw` did not say that one of two changes was in force |
| [withdrawn-change-comes-into-force](withdrawn-change-comes-into-force.md) | `withdraw` succeeded, and the change came into force |
| [withdrawn-restart-strands-site](withdrawn-restart-strands-site.md) | A site that began a withdrawn restart never came back |
| [words-that-nothing-can-check](words-that-nothing-can-check.md) | A wrong word of the operator's lets old disks vote |

## The last copy was overwritten, or was not read

| Entry | What went wrong |
|---|---|
| [begin-drops-later-updates](begin-drops-later-updates.md) | `roster begin` dropped updates that its own disk held |
| [damaged-log-gives-no-salvage](damaged-log-gives-no-salvage.md) | A backup of a running site gave no salvage |
| [failed-start-loses-salvage](failed-start-loses-salvage.md) | A damaged log gave no salvage once the first start on it had failed |
| [follower-keeps-no-old-log](follower-keeps-no-old-log.md) | A site that followed a restart by itself kept no copy of its old log |
| [kept-log-overwritten](kept-log-overwritten.md) | A second `begin` overwrote the only copy of the old log |
| [marked-value-ruins-upgrade](marked-value-ruins-upgrade.md) | One value from 0.3.0 ruined every log at the upgrade |
| [one-batch-hides-the-log](one-batch-hides-the-log.md) | One batch that could not be decoded hid the rest of the log from a salvage |
| [operator-key-lost](operator-key-lost.md) | The documented steps, or one file name, lost the operator's key for good |
| [repeated-upgrade-loses-previous](repeated-upgrade-loses-previous.md) | A repeated upgrade overwrote the previous release |
| [restart-hides-known-loss](restart-hides-known-loss.md) | A restart reported a known loss as a possible one |
| [restart-loses-last-round](restart-loses-last-round.md) | A restart lost an acknowledged update that the survivors' disks held |
| [restored-data-erased](restored-data-erased.md) | A node erased restored data as it started |
| [restored-segments-are-deleted](restored-segments-are-deleted.md) | A start deleted segments that had been put back from a backup |
| [salvage-drops-certified-values](salvage-drops-certified-values.md) | A restart dropped values that surviving disks held |
| [salvage-empty-after-change](salvage-empty-after-change.md) | After a change of roster, survivors had nothing to salvage |
| [salvage-omits-vouched-shard](salvage-omits-vouched-shard.md) | A salvage left out a shard that its node had vouched with |
| [second-ledger-overwrites-first](second-ledger-overwrites-first.md) | A second `--proofs` overwrote the first ledger |
| [to-json-drops-evidence](to-json-drops-evidence.md) | Python's `to_json()` dropped the evidence against a liar |
| [unsaved-proof-replaces-later](unsaved-proof-replaces-later.md) | A proof that could not be saved later replaced a newer one |
| [unsaved-roster-is-never-saved](unsaved-roster-is-never-saved.md) | A node whose disk was briefly full never saved the new roster |
| [write-covers-synced-bytes](write-covers-synced-bytes.md) | A power cut in mid-write destroyed records that had been synced |
| [wrong-dns-answer](wrong-dns-answer.md) | One wrong DNS answer erased the addresses that worked |
| [disaster-tools-ask-by-role](disaster-tools-ask-by-role.md) | A restart passed over demoted sites' logs, and could not begin at a promoted site |

## Steps were not atomic, or showed before they were saved

| Entry | What went wrong |
|---|---|
| [demoted-voters-leave-too-soon](demoted-voters-leave-too-soon.md) | Demoted voters left before anyone who stayed had the hand-over |
| [early-signal-kills-node](early-signal-kills-node.md) | A reload just after the start killed the node |
| [empty-key-on-a-full-disk](empty-key-on-a-full-disk.md) | A full disk left an empty key file |
| [give-back-in-many-parts](give-back-in-many-parts.md) | A give-back by id missed a reservation, showed legs that were never granted, or was refused and took effect |
| [half-a-cluster](half-a-cluster.md) | An interrupted `init` or `up` left half a cluster that blocked the next |
| [init-again-half-a-cluster](init-again-half-a-cluster.md) | A second `init` completed a cluster of which half had been removed |
| [init-not-synced](init-not-synced.md) | `init` ended before its keys and rosters were safe on disk |
| [interrupted-keygen](interrupted-keygen.md) | A `keygen` that was cut short left a folder that the next one refused |
| [interrupted-way-back-stays](interrupted-way-back-stays.md) | An interrupted `roster version 8` is never undone |
| [confined-voters-word-is-lost](confined-voters-word-is-lost.md) | A change counted on a voter whose word that it cannot follow was lost |
| [kill-leaves-half-an-index](kill-leaves-half-an-index.md) | After a kill while it made its index, the archive did not start |
| [list-joins-two-moments](list-joins-two-moments.md) | `bids` said `granted` of what was being given back, or was never granted |
| [mqtt-refused-write-loses-clearing](mqtt-refused-write-loses-clearing.md) | A refused write lost a clearing |
| [parallel-changes-lose-one](parallel-changes-lose-one.md) | Of two changes signed at once, one was lost |
| [ready-before-disk-is-sound](ready-before-disk-is-sound.md) | A node said that it was ready while its disk was still empty |
| [shown-before-saved](shown-before-saved.md) | A liar's mark and a roster's proof were shown before they were saved |
| [unmarked-grant-loses-its-past](unmarked-grant-loses-its-past.md) | A give-back lowers the past of a grant whose mark a crash has lost |
| [watch-begins-below-scan](watch-begins-below-scan.md) | A watch began below a scan that the same node had answered |
| [withdrawn-admission-leaves-ratings](withdrawn-admission-leaves-ratings.md) | A new site got the rating of an admission that had been withdrawn |

## Requests or processes raced, and nothing ordered them

| Entry | What went wrong |
|---|---|
| [follower-never-ready](follower-never-ready.md) | An idle follower took a second over each status, so a check of 100 gave up |
| [abandoned-opening](abandoned-opening.md) | An opening that was given up on undid a later sale |
| [agent-sells-after-give-back](agent-sells-after-give-back.md) | The example agent sold a claim for which it had sent a give-back |
| [agent-stops-with-no-successor](agent-stops-with-no-successor.md) | An agent took itself for replaced, and its site was left with none |
| [copy-outruns-far-original](copy-outruns-far-original.md) | A copy near the fleet signed before an original on a slow link could stop it |
| [copy-stops-original](copy-stops-original.md) | A stray copy of a node stopped the original, or was not stopped |
| [earlier-twin-stops](earlier-twin-stops.md) | Of two processes with one key that started almost together, the earlier could stop |
| [failed-fence-shuts-out](failed-fence-shuts-out.md) | A fenced update that timed out shut its writer out of a quiet fleet |
| [fence-serves-twice](fence-serves-twice.md) | A late fenced update replaced a newer one that had timed out and was saved |
| [given-back-claim-returns](given-back-claim-returns.md) | A claim that was given back was granted again |
| [late-update-undoes-newer](late-update-undoes-newer.md) | A client's older update replaced its newer, acknowledged one |
| [late-update-undoes-standbys](late-update-undoes-standbys.md) | A late request undid a standby's update |
| [note-hides-spares-value](note-hides-spares-value.md) | A folder's note hid its spare's later value |
| [light-copies-lose-their-key](light-copies-lose-their-key.md) | A light site's copy started beside it, and the key was marked for good |
| [light-site-started-twice](light-site-started-twice.md) | A light site that was started twice lost its key |
| [merged-while-given-back](merged-while-given-back.md) | A give-back got 404, and had freed its claim |
| [mqtt-deaf-while-opening](mqtt-deaf-while-opening.md) | A restarted bridge did not listen while it opened the slot |
| [mqtt-dropped-old-message-wins](mqtt-dropped-old-message-wins.md) | An old message that the first survey lost replaced a later one |
| [mqtt-goes-back-after-two-failures](mqtt-goes-back-after-two-failures.md) | A topic went back after two failed writes |
| [mqtt-lost-acknowledgment](mqtt-lost-acknowledgment.md) | A topic went back after a lost acknowledgment |
| [mqtt-restart-undoes-write](mqtt-restart-undoes-write.md) | A restarted bridge undid its last write |
| [mqtt-running-bridge-signs-thiefs-topic](mqtt-running-bridge-signs-thiefs-topic.md) | A running bridge signed a thief's topic with the new key |
| [opening-taken-for-step](opening-taken-for-step.md) | A second program's opening was taken for the first's late step, and dropped behind a 200 |
| [opening-undoes-late-entry](opening-undoes-late-entry.md) | An opening with `keep` undid a write that scans had shown |
| [overtaken-step-drops-update](overtaken-step-drops-update.md) | An overtaken step made a plain update give way to an older value |
| [replaced-agent-goes-on](replaced-agent-goes-on.md) | Two agents with equal values both went on |
| [replaced-writer-still-writes](replaced-writer-still-writes.md) | A writer that had been replaced still got 200, and undid its successor's opening |
| [reservation-undoes-standbys-update](reservation-undoes-standbys-update.md) | A reservation undid a standby's update |
| [restart-ignores-given-back-claim](restart-ignores-given-back-claim.md) | `roster restart` freed a period that its salvage showed on sale |
| [rival-of-a-step](rival-of-a-step.md) | The operator's key signed a rival of a step of `apply` |
| [second-apply-keeps-early-period](second-apply-keeps-early-period.md) | A second `apply` kept the first one's period |
| [second-copy-erases-grant](second-copy-erases-grant.md) | A light site's old copy erased its spare's grant |
| [takeover-starves](takeover-starves.md) | A new agent 60 ms from its node never took over from a running one |
| [takeover-undoes-sale](takeover-undoes-sale.md) | An agent that took over from a running one erased its last sale |
| [update-signed-while-away](update-signed-while-away.md) | An update that was signed while away never ended |
| [writers-shared](writers-shared.md) | A new writer's first value was dropped, and two agents got one writer |
| [wrong-twin-stops](wrong-twin-stops.md) | Of two voters with one key, the wrong one stopped, or both |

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
| [follower-mistakes-liar-for-link](follower-mistakes-liar-for-link.md) | A follower could not tell a slow liar from its own link |
| [two-slow-rivals-teach-patience](two-slow-rivals-teach-patience.md) | Two slow liars in a row made a follower keep a third |
| [convicted-light-sites-count-as-voters](convicted-light-sites-count-as-voters.md) | Convicted light sites counted as missing voters |
| [cut-misnames-a-light-take](cut-misnames-a-light-take.md) | A cut misnamed each light site's take, so starved voters failed up to half of their updates as a load began |
| [dated-periods-close-tomorrow](dated-periods-close-tomorrow.md) | Periods that are written as dates were taken for wild |
| [disaster-counts-bid-twice](disaster-counts-bid-twice.md) | The ledger counted a bid twice after a disaster, and `verify` rejected a true one |
| [displaced-in-a-switch](displaced-in-a-switch.md) | After a second switch to wire version 9, a node took its own value for a standby's |
| [dropped-period-reads-as-zero](dropped-period-reads-as-zero.md) | A dropped period was read as an amount of 0 |
| [equal-values-keep-fleet-down](equal-values-keep-fleet-down.md) | Equal values, then a blackout, kept the fleet down for good |
| [first-cut-served-last](first-cut-served-last.md) | A voter served the round's first cut after all its rivals |
| [float-period-is-misread](float-period-is-misread.md) | A large period was read as its neighbour |
| [follower-mistakes-liar-for-link](follower-mistakes-liar-for-link.md) | A follower could not tell a slow liar from its own link |
| [full-list-forgets](full-list-forgets.md) | A full list forgets given-back ids, and takes sales far ahead for the passing of time (open) |
| [give-back-spells-id-otherwise](give-back-spells-id-otherwise.md) | The Python client gave back another id than it had bid with |
| [lapse-marks-far-future](lapse-marks-far-future.md) | One outage of an archive marked a site's next 170 years |
| [lost-polls-look-like-overload](lost-polls-look-like-overload.md) | Lost polls were taken for an overloaded quorum |
| [moved-follower-keeps-its-region](moved-follower-keeps-its-region.md) | A home that became a follower stayed in its old region after a move |
| [mqtt-cleared-or-lost](mqtt-cleared-or-lost.md) | The bridge misjudged a broker that retained nothing any more |
| [mqtt-cleared-while-off-stays](mqtt-cleared-while-off-stays.md) | A message that was cleared while the bridge restarted stayed |
| [mqtt-restart-ignores-will](mqtt-restart-ignores-will.md) | After a restart, the bridge ignored the will of a device that had kept repeating itself |
| [mqtt-restart-keeps-cleared-offer](mqtt-restart-keeps-cleared-offer.md) | An offer that was cleared in an outage stayed, with no error |
| [new-key-unsells-ledger](new-key-unsells-ledger.md) | A new key or a retirement turned past sales into give-backs in the ledger |
| [old-disk-passes-for-standby](old-disk-passes-for-standby.md) | A node on an old disk took its own value for a standby's |
| [one-fetch-for-all-seals](one-fetch-for-all-seals.md) | One liar stopped the fleet for good, since all seals of a batch shared one fetch |
| [one-hash-two-views](one-hash-two-views.md) | One liar hid a correct site's claims behind a view's hash |
| [one-proof-masks-another](one-proof-masks-another.md) | One kind of proof kept a node from getting the other |
| [part-of-a-view-with-the-whole-count](part-of-a-view-with-the-whole-count.md) | A guest answered a scan of chosen slots with broken CBOR |
| [part-passes-for-whole](part-passes-for-whole.md) | A scan with a proof at a follower showed an acknowledged slot as unwritten |
| [pause-passes-for-a-queue](pause-passes-for-a-queue.md) | After a pause, small updates timed out at owners that had written large ones |
| [pause-taken-for-full-link](pause-taken-for-full-link.md) | A pause was taken for a full link, and never forgotten |
| [proxy-limit-is-unknown-outcome](proxy-limit-is-unknown-outcome.md) | A proxy's 413 was taken for an unknown outcome |
| [python-floor-ignores-path](python-floor-ignores-path.md) | Python's floors ignored a URL's path |
| [rating-follows-the-pools](rating-follows-the-pools.md) | A listed rating that equalled the pool's own rose with it |
| [repeat-renews-dead-value](repeat-renews-dead-value.md) | Old bytes that were saved again counted as news |
| [reports-go-to-whoever-names-the-nonce](reports-go-to-whoever-names-the-nonce.md) | A lying gateway took a guest's reports at the correct ones |
| [resent-update-gets-a-higher-seq](resent-update-gets-a-higher-seq.md) | An update that was sent again got a higher seq than a later one |
| [restart-renews-old-value](restart-renews-old-value.md) | A restart gave an old value the date of the lost one |
| [read-only-site-cannot-begin](read-only-site-cannot-begin.md) | `begin` failed at a promoted site that can write only to `data/` |
| [far-guest-is-never-ready](far-guest-is-never-ready.md) | An idle guest on a far link was never ready |
| [reused-id-hides-a-sale](reused-id-hides-a-sale.md) | The ledger took two bids with one id for one |
| [second-seal-ignored](second-seal-ignored.md) | A peer's valid seal was taken for a repeat of its invalid one |
| [series-step-hides-lasting-value](series-step-hides-lasting-value.md) | A series with a step skipped a value that lasted |
| [set-back-fails-true-ledger](set-back-fails-true-ledger.md) | `verify` rejected a true ledger that spans a set-back |
| [settling-cuts-a-range](settling-cuts-a-range.md) | `roster settle` lowered the limit of a range |
| [settling-moves-a-limit](settling-moves-a-limit.md) | Settling a doubt brought a future limit forward |
| [settling-pins-a-lowered-limit](settling-pins-a-lowered-limit.md) | Settling pinned a lowered limit |
| [since-keeps-mark](since-keeps-mark.md) | A scan with `since` kept a liar's mark that had been cleared |
| [slot-named-twice-lowers-f](slot-named-twice-lowers-f.md) | A slot that `demote` named twice lowered f for good |
| [stale-copy-stops-original](stale-copy-stops-original.md) | After a change of the roster and a restart, an old copy stopped its original |
| [stale-key-file-retires-site](stale-key-file-retires-site.md) | A stale key file made `apply` retire a listed site |
| [stray-cell-crashes-voters](stray-cell-crashes-voters.md) | One liar crashed every voter at any change of the roster |
| [thin-line-carries-twice](thin-line-carries-twice.md) | A full line was taken for a lossy one, and carried every small message twice |
| [thin-voter-takes-itself-for-a-standby](thin-voter-takes-itself-for-a-standby.md) | Under wire version 8, a voter that had been away took its own entries for a standby's |
| [total-adds-replaced-keys-value](total-adds-replaced-keys-value.md) | After a key was replaced, totals added the convicted key's value again |
| [unlanded-take-stops-holder](unlanded-take-stops-holder.md) | A take that never landed stops the holder (open) |
| [unproven-rest-counts-as-kept](unproven-rest-counts-as-kept.md) | The ledger counted the rest of a bid that was never granted as kept |
| [unread-peer-shrinks-packets](unread-peer-shrinks-packets.md) | A peer that stopped reading was taken for a path that loses large packets |
| [upgrade-unsells-ledger](upgrade-unsells-ledger.md) | An archive's upgrade turned past sales from kept into undecided |
| [version-8-sale-stays-undecided](version-8-sale-stays-undecided.md) | Under wire version 8 the ledger left sales undecided |

## A wait followed a stale measurement, or the wrong clock

| Entry | What went wrong |
|---|---|
| [agent-frozen-at-slow-light-site](agent-frozen-at-slow-light-site.md) | A restarted agent never opened a slow light site |
| [agent-hangs-in-opening](agent-hangs-in-opening.md) | The example agent stood still for ten minutes if its opening hung |
| [apply-passes-on-old-file](apply-passes-on-old-file.md) | `apply` reported success on an old file |
| [armed-upgrade-switches-early](armed-upgrade-switches-early.md) | An armed upgrade switched early once the clock was set right |
| [call-begins-from-an-old-view](call-begins-from-an-old-view.md) | A reservation began from an old view or roster |
| [cancelled-total-watch-stays-silent](cancelled-total-watch-stays-silent.md) | A Rust watch of a total stayed silent if its calls were cancelled |
| [clock-step-misdates-views](clock-step-misdates-views.md) | A step of the archive's clock misdated views, or changed a final answer |
| [clock-stops-in-suspend](clock-stops-in-suspend.md) | R17's clock stopped while a machine was suspended |
| [dead-connection-kept](dead-connection-kept.md) | A Rust client went on using a connection that had gone silent |
| [far-light-site-cannot-reserve](far-light-site-cannot-reserve.md) | A far light site that also published could not reserve in 5 s |
| [far-public-site-blocks-changes](far-public-site-blocks-changes.md) | A far public site refused to retire a dead one |
| [far-site-never-connects](far-site-never-connects.md) | A site whose round trips took over 2.2 s never connected |
| [forgotten-connection](forgotten-connection.md) | A site without UDP lost nearly 5 s whenever its router forgot its connections |
| [gateway-counts-pause-twice](gateway-counts-pause-twice.md) | A voter's guests waited out its pause twice |
| [gateway-teaches-guest-to-wait](gateway-teaches-guest-to-wait.md) | A lying gateway doubled a guest's wait with each scan |
| [hand-over-waits-outlast-an-outage](hand-over-waits-outlast-an-outage.md) | After an outage, a late node sat out long waits for the hand-over, and one liar could have several |
| [hung-handshake-blocks-client](hung-handshake-blocks-client.md) | A TLS handshake that hung blocked the Rust client |
| [lagging-node-denies-slot](lagging-node-denies-slot.md) | A node that had missed a change said that a slot does not exist |
| [large-owner-misses-rounds](large-owner-misses-rounds.md) | An owner of large values missed many rounds |
| [large-salvage-times-out](large-salvage-times-out.md) | A large salvage missed the timeout of 5 s |
| [large-value-waits-for-turn](large-value-waits-for-turn.md) | A large value waited past the timeout for its turn, on idle links |
| [large-values-outlast-every-wait](large-values-outlast-every-wait.md) | A thin voter that had missed large values never caught up |
| [late-echoes-slow-every-search](late-echoes-slow-every-search.md) | Liars' late echoes slowed the search for every other member |
| [late-watch-returns-old-view](late-watch-returns-old-view.md) | A Rust watch that was read late returned an old view |
| [light-site-keeps-old-gap](light-site-keeps-old-gap.md) | A light site went on refusing by a gap that had been cut |
| [mqtt-clock-hides-crash](mqtt-clock-hides-crash.md) | A clock that had gone back hid a broker's crash |
| [mqtt-cut-ignores-alarm](mqtt-cut-ignores-alarm.md) | An old restart of the broker made the bridge ignore an alarm |
| [mqtt-exits-before-clock-is-set](mqtt-exits-before-clock-is-set.md) | The bridge exited if it started before the clock was set |
| [opening-never-ends-at-slow-site](opening-never-ends-at-slow-site.md) | No program could open a slow light site's slot |
| [owner-waits-ever-longer](owner-waits-ever-longer.md) | An owner's wait was fed by its own earlier waits |
| [queue-outlasts-full-links](queue-outlasts-full-links.md) | Updates stalled for seconds after full links had cleared |
| [refused-cut-stands](refused-cut-stands.md) | Cutters repeated a refused cut for as long again as an outage had lasted |
| [rivals-and-a-liars-term](rivals-and-a-liars-term.md) | On far links, a liar's term put a contested choice off for half a minute |
| [slow-first-try](slow-first-try.md) | On a slow link, each dial of a name with two addresses gave up the good one |
| [slow-quorum-stalls](slow-quorum-stalls.md) | A quorum that needed its slow members missed the timeout on a quarter of the seeds |
| [slow-rivals-are-all-refused](slow-rivals-are-all-refused.md) | Rivals were told `limit` when nothing was granted |
| [slow-rounds-stretch-later-waits](slow-rounds-stretch-later-waits.md) | Pauses stretched every wait of a round, and only a finished round undid that |
| [slower-mode-never-ends](slower-mode-never-ends.md) | A distant voter never voted again after a passing fault |
| [sponsor-gives-up-on-entry](sponsor-gives-up-on-entry.md) | A sponsor gave up on a thin voter's entry too soon |
| [staggered-boot-stalls](staggered-boot-stalls.md) | Nodes that started early took the wait for their peers' speed |
| [thin-voter-returns-too-soon](thin-voter-returns-too-soon.md) | Thin voters kept returning to rounds that they could not follow |
| [long-link-keeps-voter-away](long-link-keeps-voter-away.md) | A voter stayed away once its link had become longer |
| [hourly-trial-floods-thin-voter](hourly-trial-floods-thin-voter.md) | A thin voter tried the rounds every hour |
| [total-watch-ignores-interval](total-watch-ignores-interval.md) | A watch of a total ignored its interval |
| [turns-follow-unshared-measure](turns-follow-unshared-measure.md) | Large values held up small ones, since nodes disagreed on whose turn it was |
| [vouches-slow-after-outage](vouches-slow-after-outage.md) | After a long outage, a liar's cuts had slowed every cutter's vouches |
| [watch-hangs](watch-hangs.md) | `stillframe watch` hung for ever when its node went silent |

## Lateness made more work, or nothing paced the work

| Entry | What went wrong |
|---|---|
| [advocates-end-every-round](advocates-end-every-round.md) | Advocates' cuts ended every round, so no wave was cut |
| [agent-never-sells-at-a-slow-home](agent-never-sells-at-a-slow-home.md) | The example agent never got a reservation at a light site with a long gap |
| [banned-cutter-costs-lists](banned-cutter-costs-lists.md) | Voters that had banned a cutter asked for the lists of its batches |
| [bare-quorum-makes-rivals](bare-quorum-makes-rivals.md) | Voters of a bare quorum differed over the first cutter |
| [empty-disks-stall-updates](empty-disks-stall-updates.md) | A stalled round sent a thin voter more, so f empty disks stopped updates (partly open) |
| [first-scans-jam-a-client](first-scans-jam-a-client.md) | A new client whose scans overlapped never got a view |
| [large-change-jams-gateways](large-change-jams-gateways.md) | One large change takes every light site down |
| [large-values-fill-links](large-values-fill-links.md) | Large values on full links never finished |
| [late-homes-multiply-their-dials](late-homes-multiply-their-dials.md) | Late homes dial and ask more, and so stay late |
| [late-scans-stay-late](late-scans-stay-late.md) | Scans that piled up after a pause never drained |
| [lateness-makes-work](lateness-makes-work.md) | On full processors, lateness made more cuts, questions and probes |
| [mqtt-fetches-all-again](mqtt-fetches-all-again.md) | The bridge fetched all retained messages every 5 s |
| [mqtt-limit-by-trial](mqtt-limit-by-trial.md) | At a full light site the bridge wrote every 25 s |
| [mqtt-polls-through-gap](mqtt-polls-through-gap.md) | The bridge polled all through a light site's gap |
| [polls-starve-rounds](polls-starve-rounds.md) | On full processors, polls took all the time and no round ended |
| [readers-lose-their-connections](readers-lose-their-connections.md) | A node closed connections that were being read |
| [reads-of-pools-fill-memory](reads-of-pools-fill-memory.md) | Reads of a pool's range filled a node's memory |
| [rebuild-searches-in-every-turn](rebuild-searches-in-every-turn.md) | A restarted voter among 100,000 homes spent its time on finding its next batch |
| [rust-updates-collapse](rust-updates-collapse.md) | Under overload, none of the Rust client's updates succeeded |
| [search-for-an-end-fills-a-thin-link](search-for-an-end-fills-a-thin-link.md) | A thin voter asked every peer for the view of its roster's end |
| [selling-starves-the-bridge](selling-starves-the-bridge.md) | At a light site that sold, the bridge never wrote |
| [surge-counts-only-voters](surge-counts-only-voters.md) | The waits at a load's start left out the followers |
| [thin-link-finishes-nothing](thin-link-finishes-nothing.md) | A site on a very thin link finishes nothing |
| [thin-voter-lags-after-blackout](thin-voter-lags-after-blackout.md) | A thin voter started in the rounds after a blackout, and lagged |
| [thin-voters-meet-the-first-wave](thin-voters-meet-the-first-wave.md) | Thin voters' calls failed as a load began (partly fixed) |
| [trains-crowd-a-thin-feed](trains-crowd-a-thin-feed.md) | A voter's tests of its thin link made its calls time out |
| [unheard-region-is-left-out](unheard-region-is-left-out.md) | Voters that had missed a region's word dropped its entries |
| [views-asked-of-collectors](views-asked-of-collectors.md) | A region that had fallen behind asked a few collectors for all its views |
| [waiting-observer-dials-too-often](waiting-observer-dials-too-often.md) | An observer that waits to be admitted dials twice as often as a light site |

## Something shared had no bound, or no fair turns

| Entry | What went wrong |
|---|---|
| [hubs-drop-polls](hubs-drop-polls.md) | Hubs dropped guests' polls when the rounds were late |
| [flood-crowds-out-polls](flood-crowds-out-polls.md) | One follower's flood crowded out another guest's polls |
| [abandoned-scans-jam-guest](abandoned-scans-jam-guest.md) | Abandoned scans jammed a thin guest again |
| [agent-raises-at-full-list](agent-raises-at-full-list.md) | The example agent raised an error at a full list |
| [bid-freezes-its-node](bid-freezes-its-node.md) | One bid took seconds, and its site's scans failed meanwhile |
| [claims-outgrow-their-room](claims-outgrow-their-room.md) | Claims outgrew their room, and aborted the node |
| [crowd-resets-writer](crowd-resets-writer.md) | A crowd that did not read had a healthy writer's connections reset |
| [crowd-shuts-out-a-patient-client](crowd-shuts-out-a-patient-client.md) | A crowd that asked for metrics shut a new client out of a busy node |
| [cut-repeated-for-every-liar](cut-repeated-for-every-liar.md) | Liars could have a cut sent again to every voter, until no round ended |
| [cutter-loses-own-vouch](cutter-loses-own-vouch.md) | After an outage, no cut was sealed because each cutter had lost its own vouch |
| [dense-messages-fill-memory](dense-messages-fill-memory.md) | One liar's dense messages filled the memory of voters and guests |
| [distant-entries-fill-the-pool](distant-entries-fill-the-pool.md) | Light sites filled the pool with entries for distant rounds |
| [early-messages-fill-memory](early-messages-fill-memory.md) | A tunnel's early messages had no bound in bytes |
| [failed-starts-leave-anchors](failed-starts-leave-anchors.md) | Each start on a full disk left one more file |
| [false-view-fills-guest](false-view-fills-guest.md) | A lying gateway made a guest hold the largest value for every slot |
| [light-site-outruns-its-rate](light-site-outruns-its-rate.md) | A light site that signed ahead wrote a fifth faster than its rate |
| [few-gateways-starve-light-sites](few-gateways-starve-light-sites.md) | A few gateways could not carry the roster's rate |
| [flood-delays-newcomers](flood-delays-newcomers.md) | A flood of handshakes from one address made new clients with the token fail |
| [floods-by-a-member](floods-by-a-member.md) | One member's flood of datagrams drowned the others', and bundles were read at any rate |
| [full-list-refuses-a-burst](full-list-refuses-a-burst.md) | A full list refused most of a burst of bids |
| [full-period-blocks-site](full-period-blocks-site.md) | One claim too many held up its whole site |
| [grants-make-room-for-refusals](grants-make-room-for-refusals.md) | Grants dropped periods for claims that were being refused |
| [guests-stay-out-after-an-outage](guests-stay-out-after-an-outage.md) | Light sites never returned after an outage |
| [idle-memory-growth](idle-memory-growth.md) | One liar made an idle node's memory grow without bound |
| [idle-pool-keeps-the-room](idle-pool-keeps-the-room.md) | An idle pool's past pushed another pool's open periods out |
| [large-salvage-is-reset](large-salvage-is-reset.md) | A large salvage broke off on every try |
| [large-scan-jams-thin-guest](large-scan-jams-thin-guest.md) | A large scan jammed a guest's thin line |
| [liars-fill-memory](liars-fill-memory.md) | Nothing bounded the sum of waiting requests, or of pooled entries |
| [long-bid-fills-memory](long-bid-fills-memory.md) | A long bid among 600 sellers took a voter past its memory |
| [long-history](long-history.md) | A member that had missed over 1 MiB of changes never caught up |
| [long-history-fills-memory](long-history-fills-memory.md) | A long history of ratings filled a voter's memory |
| [many-grants-drop-open-periods](many-grants-drop-open-periods.md) | Four grants in each period drop the nearest ones |
| [mqtt-cleared-topics-fill-slot](mqtt-cleared-topics-fill-slot.md) | Cleared topics filled the slot |
| [mqtt-old-names-delay-clearing](mqtt-old-names-delay-clearing.md) | Old names delayed a clearing |
| [mqtt-short-lived-names](mqtt-short-lived-names.md) | Short-lived names kept every new topic out |
| [mqtt-surveys-starve](mqtt-surveys-starve.md) | Busy topics kept later names from their survey |
| [newest-update-times-out-in-queue](newest-update-times-out-in-queue.md) | The newest updates timed out in the Rust client's queue |
| [node-fills-archives-memory](node-fills-archives-memory.md) | A lying node filled its archive's memory |
| [observer-uses-up-open-files](observer-uses-up-open-files.md) | One observer made voters exit |
| [one-report-slows-every-agent](one-report-slows-every-agent.md) | One liar's report slowed every agent |
| [open-periods-are-dropped](open-periods-are-dropped.md) | Sites dropped periods that were open for sale |
| [pools-calls-fill-memory](pools-calls-fill-memory.md) | Many calls of `GET /v1/pools` filled a node's memory |
| [python-calls-starve](python-calls-starve.md) | The Python client collapsed past 100 calls at once |
| [quiet-pool-keeps-its-past](quiet-pool-keeps-its-past.md) | A quiet pool kept its past while a busy one lost open periods |
| [reader-blocks-upgrade](reader-blocks-upgrade.md) | The read-only token could block `roster version` |
| [receipts-close-connections](receipts-close-connections.md) | Many grants with large receipts made a node close its connections |
| [refusals-starve-writer](refusals-starve-writer.md) | A replaced program that went on sending made its successor's updates time out |
| [refused-burst-drops-periods](refused-burst-drops-periods.md) | A burst of refused bids closed open periods |
| [refused-entries-are-charged](refused-entries-are-charged.md) | One observer's refused entries stopped light sites' updates |
| [retired-key-drains-gateway](retired-key-drains-gateway.md) | A retired guest's key drew megabytes from a voter |
| [retirements-slow-reservations](retirements-slow-reservations.md) | Each reservation cost the slots times the retirements |
| [revisions-stop-recording](revisions-stop-recording.md) | One site's revisions stopped the recording |
| [send-queues-pass-memory-limit](send-queues-pass-memory-limit.md) | Displays whose network failed took a node to 460 MiB |
| [shard-outgrows-a-message](shard-outgrows-a-message.md) | A shard could be longer than any message |
| [shared-scans-fail-at-healthy-node](shared-scans-fail-at-healthy-node.md) | The first limit on a client's scans failed calls at a healthy node |
| [since-forgets-view-just-sent](since-forgets-view-just-sent.md) | A node forgot a view that it had just sent |
| [spans-fill-claims](spans-fill-claims.md) | Dropped periods filled a site's room for good |
| [sponsor-starves-light-sites](sponsor-starves-light-sites.md) | One lying voter starved every light site |
| [stale-views-starve-a-scan](stale-views-starve-a-scan.md) | A gateway that repeated a stale view starved a large scan |
| [stocked-seals-split-ballots](stocked-seals-split-ballots.md) | A liar with a stock of seals held a round open for 100 round trips |
| [stranger-fills-memory](stranger-fills-memory.md) | A stranger's one message filled a voter's memory |
| [stranger-shuts-guests-out](stranger-shuts-guests-out.md) | A stranger shut every guest out |
| [stranger-takes-visitors-turn](stranger-takes-visitors-turn.md) | A stranger could keep a node from hearing a visitor's news |
| [tarball-has-no-token](tarball-has-no-token.md) | The tarball's service had no token |
| [unfinished-messages-fill-memory](unfinished-messages-fill-memory.md) | Guests' unfinished messages filled a voter's memory |
| [unpolled-call-blocks-client](unpolled-call-blocks-client.md) | A Rust call that was not polled blocked its client |
| [unread-watches](unread-watches.md) | Four unread watches stalled every call of a Rust client |
| [upstream-shows-false-proofs](upstream-shows-false-proofs.md) | A voter in follower mode checked false proofs without end |
| [useless-vouches-crowd-out](useless-vouches-crowd-out.md) | Useless vouches crowded out the one that a round needed |
| [wrong-day-stops-site](wrong-day-stops-site.md) | Bids for a wrong day stopped a site until that day |

## Progress rested on one peer, path or address

| Entry | What went wrong |
|---|---|
| [follower-keeps-voters-that-drop-entries](follower-keeps-voters-that-drop-entries.md) | A follower kept two voters that dropped its entries |
| [admission-strands-thin-site](admission-strands-thin-site.md) | A light site on a thin line never got past a large change |
| [changing-wrong-answers](changing-wrong-answers.md) | While DNS gave wrong answers that kept changing, the address that worked was never dialled |
| [dead-public-sites-asked-first](dead-public-sites-asked-first.md) | Values were sought at dead public sites before live hidden ones |
| [dead-source-is-kept](dead-source-is-kept.md) | A node kept a dead source of values |
| [dials-stick-on-dead-address](dials-stick-on-dead-address.md) | Dials stuck on a name's dead address |
| [diskless-guest-needs-public-quorum](diskless-guest-needs-public-quorum.md) | A guest with no disk never serves where the public sites are no quorum |
| [frozen-disk-stalls-clients](frozen-disk-stalls-clients.md) | A frozen state folder stopped the clients |
| [gap-outlasts-a-kept-view](gap-outlasts-a-kept-view.md) | The archive named an open gap, and then found a view in it |
| [gap-taken-back](gap-taken-back.md) | The archive shortened a gap that it had shown, after a brief loss of the quorum |
| [guest-ignores-later-addresses](guest-ignores-later-addresses.md) | A guest ignored the later addresses in its file |
| [guest-needs-dns-for-next-voter](guest-needs-dns-for-next-voter.md) | A guest needed DNS to find its next voter |
| [guest-searches-hidden-voters](guest-searches-hidden-voters.md) | A guest took 12 s to find its next gateway |
| [starved-gateway-repeats-polls](starved-gateway-repeats-polls.md) | A starved gateway repeated its guests' polls, and its own calls timed out |
| [hand-over-asked-of-a-liar](hand-over-asked-of-a-liar.md) | A late node asked only a liar for the hand-over, and the fleet stayed down |
| [hand-over-of-takes-alone](hand-over-of-takes-alone.md) | A change of the roster stalls in a fleet that has takes and no value yet |
| [hidden-sites-stay-in-doubt](hidden-sites-stay-in-doubt.md) | A fleet behind NAT stayed in doubt after a blackout |
| [hidden-voter-misses-moved-sites](hidden-voter-misses-moved-sites.md) | A hidden voter misses the move of all public sites |
| [hidden-voters-not-called-back](hidden-voters-not-called-back.md) | Hidden voters that were away were not called back |
| [idle-guests-miss-a-change](idle-guests-miss-a-change.md) | Idle guests were lost when the voters were replaced |
| [joiner-knocks-at-one-door](joiner-knocks-at-one-door.md) | A joining site waited for hidden voters, and never asked the heirs of those it knew |
| [joining-site-awaits-own-vote](joining-site-awaits-own-vote.md) | A joining site waited for a certificate that needed its vote |
| [line-passes-only-udp](line-passes-only-udp.md) | A site whose line passes only UDP finishes nothing |
| [lossy-links-with-f-down](lossy-links-with-f-down.md) | With f sites down, links that lost a tenth stalled updates |
| [lossy-udp](lossy-udp.md) | A line that lost most datagrams never fell back to TCP |
| [lost-end-passes-for-torn-write](lost-end-passes-for-torn-write.md) | With no index, the archive took the loss of its newest views for a torn write |
| [lost-return-stops-scans](lost-return-stops-scans.md) | Peers missed a voter's word that it was back |
| [lying-relays-hide-the-correct-one](lying-relays-hide-the-correct-one.md) | Over 16 lying relays hid the correct one for half a minute |
| [off-follower-made-light](off-follower-made-light.md) | A follower that was off while it became a light site never served |
| [offers-fill-a-thin-link](offers-fill-a-thin-link.md) | A voter on a thin link never fetched a hand-over, since its peers kept offering it |
| [one-collector](one-collector.md) | With one public site left, lost messages stalled updates |
| [one-path](one-path.md) | A message had one path, chosen by a guess, and a wrong guess stalled the fleet |
| [owner-cut-off-from-cutter](owner-cut-off-from-cutter.md) | An owner that could not reach a standing cutter waited for its slot's turn |
| [owner-left-out](owner-left-out.md) | Liars that cut first in every round left an owner out for up to 3n rounds |
| [public-sites-die-together](public-sites-die-together.md) | Public sites that died together were waited for one by one |
| [silent-liars-hold-up-a-hand-over](silent-liars-hold-up-a-hand-over.md) | Each liar that offered a hand-over and stayed silent cost a late node a second |
| [submit-at-leaving-site](submit-at-leaving-site.md) | `submit` never learnt that a change was in force |
| [version-leaves-relay-behind](version-leaves-relay-behind.md) | A new wire version left the only public site behind |
| [withheld-certificates](withheld-certificates.md) | A scanner from which its whole region keeps certificates is slower by over half |
| [absent-site-misses-new-voters](absent-site-misses-new-voters.md) | A site that was off while all its voters were demoted never found the new ones |
| [hung-disk-stops-follower](hung-disk-stops-follower.md) | A follower whose disk hung stopped serving at the next change of the roster |

## A liar's word was believed

| Entry | What went wrong |
|---|---|
| [captured-fleet](captured-fleet.md) | One liar made public sites take themselves for hidden, and itself for their only relay |
| [forwarding](forwarding.md) | A relay could repeat or drop a hidden member's messages, and any member could flood a third through one |
| [framed-relay](framed-relay.md) | A liar spoke ill of the correct relay, and won back the ways that had left it |
| [liar-keeps-voter-away](liar-keeps-voter-away.md) | One liar kept a voter away |
| [liars-keep-thin-voter-in](liars-keep-thin-voter-in.md) | Liars kept a thin voter in the rounds |
| [liars-own-entries](liars-own-entries.md) | A liar can write past its rate, or with no good signature |
| [liars-pass-for-guests](liars-pass-for-guests.md) | Two liars among five scraped voters raised a critical alert |
| [marked-light-site-goes-on-writing](marked-light-site-goes-on-writing.md) | One liar let a light site that had equivocated go on writing |
| [node-sets-history-back](node-sets-history-back.md) | A lying node set its archive's history back |
| [one-site-breaks-alert-rules](one-site-breaks-alert-rules.md) | One lying site silenced the alerts about others |
| [one-site-moves-alerts](one-site-moves-alerts.md) | One site could raise or silence every fleet-wide alert |
| [pass-outlives-member](pass-outlives-member.md) | The operator's pass let a retired site read |
| [pilot-reveals-tracer](pilot-reveals-tracer.md) | A pilot gave away its tracer's number |
| [salvage-misleads-a-restart](salvage-misleads-a-restart.md) | A liar's salvage could mislead a restart in two ways |
| [self-granted-receipt](self-granted-receipt.md) | A liar's receipt for any amount verified |
| [sitting-relay](sitting-relay.md) | A lying relay passed probes and sat on the real messages, and was never left |
| [thiefs-claims-stop-the-new-key](thiefs-claims-stop-the-new-key.md) | A thief's claims kept the new key from reserving |

## A status claimed more than the node knew

| Entry | What went wrong |
|---|---|
| [alerts-fire-at-half](alerts-fire-at-half.md) | The alert for a lost quorum fired at exactly half |
| [alerts-fire-below-their-bounds](alerts-fire-below-their-bounds.md) | Alerts fired at half of their bounds |
| [archive-page-overstates](archive-page-overstates.md) | The archive's page showed more than the archive knew |
| [away-voter-says-no-quorum](away-voter-says-no-quorum.md) | A voter that was away said that it had lost its quorum |
| [expired-ledger-says-nothing-sold](expired-ledger-says-nothing-sold.md) | After retention, the ledger said that nothing was sold |
| [fast-clock-unmarks-disaster](fast-clock-unmarks-disaster.md) | An archive's fast clock hid a sale that a disaster had lost |
| [unfilled-index-answers](unfilled-index-answers.md) | An archive with no room for its new index said that it had kept nothing |
| [pause-is-blamed-on-node](pause-is-blamed-on-node.md) | A pause of the archive was blamed on its node |
| [series-omits-what-expired](series-omits-what-expired.md) | A series left out time that was not kept, and exited with 0 |
| [status-page-hides-followers-trouble](status-page-hides-followers-trouble.md) | The status page shows a frozen follower as following |
| [status-page-misstates-pools](status-page-misstates-pools.md) | The status page's figures for pools cannot be compared |
| [cut-off-watch-looks-quiet](cut-off-watch-looks-quiet.md) | A watch at a node that was cut off looked quiet |
| [dead-battery-seems-live](dead-battery-seems-live.md) | The example took a dead battery behind a bridge for live |
| [deaf-voter-counts-in-margin](deaf-voter-counts-in-margin.md) | The margin counted a voter that heard nothing |
| [demoted-voter-is-called-retired](demoted-voter-is-called-retired.md) | A demoted voter said that its key was retired |
| [far-oversale-raises-no-alert](far-oversale-raises-no-alert.md) | `pools` and the alerts looked at only 1,024 periods |
| [guests-move-alerts](guests-move-alerts.md) | Guests silenced alerts, or raised a false one |
| [hung-disk-not-shown](hung-disk-not-shown.md) | A hung disk stayed in the margin |
| [light-site-ready-while-updates-fail](light-site-ready-while-updates-fail.md) | A light site was ready while all its updates failed |
| [margin-counts-a-liar-as-relay](margin-counts-a-liar-as-relay.md) | The margin counted a proven liar as a relay |
| [margin-counts-the-dead](margin-counts-the-dead.md) | The margin counted dead members after a start or a pause |
| [margin-counts-the-laggard](margin-counts-the-laggard.md) | The margin counted a site that could not keep up, and status showed old waits |
| [margin-misses-closed-ports](margin-misses-closed-ports.md) | The margin missed ports that had closed |
| [mqtt-forbidden-filter](mqtt-forbidden-filter.md) | The bridge said nothing when its filter was forbidden |
| [no-alert-in-blackout](no-alert-in-blackout.md) | No critical alert fired when every node was down |
| [no-alert-without-targets](no-alert-without-targets.md) | No alert fired once service discovery had dropped every node |
| [overview-says-never-written](overview-says-never-written.md) | The overview said that written slots never were |
| [page-misleads](page-misleads.md) | The status page misled in small ways |
| [page-misleads-again](page-misleads-again.md) | The status page misled in four more ways |
| [page-own-age-unknown](page-own-age-unknown.md) | The page's own site had no age while it wrote, and five small faults |
| [page-stays-green](page-stays-green.md) | The page stayed green after its node went silent |
| [readiness-outlasts-quorum](readiness-outlasts-quorum.md) | Readiness outlasted a lost quorum by 10 s |
| [ready-while-timing-out](ready-while-timing-out.md) | A node said that it served while every operation there timed out |
| [repeat-denies-submission](repeat-denies-submission.md) | A repeated `submit` said that the change was not submitted |
| [restarted-site-stays-hidden](restarted-site-stays-hidden.md) | A site that restarted with its port open was taken for hidden for a minute |
| [site-passes-for-ready-to-upgrade](site-passes-for-ready-to-upgrade.md) | `upgrade` called a site staged or armed that would not have come through the switch |
| [far-opening-never-ends](far-opening-never-ends.md) | On far links an opening with `keep` never ended |
| [gap-leaves-no-time](gap-leaves-no-time.md) | An update at the very end of a light site's gap got 504, not 429 |
| [slow-disk-is-not-listed-as-slow](slow-disk-is-not-listed-as-slow.md) | A member on a slow disk was seldom listed as slow |
| [slow-syncs-raise-no-alert](slow-syncs-raise-no-alert.md) | Syncs of 0.8 s raised no alert |
| [strangers-hide-a-dead-member](strangers-hide-a-dead-member.md) | Strangers keep a dead member out of the log |
| [submit-counts-dead-site](submit-counts-dead-site.md) | `submit` counted on a site that had just died, and the fleet stopped |
| [submit-counts-deaf-voter](submit-counts-deaf-voter.md) | `submit` counted a voter that heard nothing |
| [verify-hides-ledger-marks](verify-hides-ledger-marks.md) | `verify` hid a ledger's marks, and passed a made-up `undecided` |

## Input or a result was checked too little, or wrongly

| Entry | What went wrong |
|---|---|
| [accents-make-two-regions](accents-make-two-regions.md) | Two encodings of an accent made two regions |
| [admit-orders-by-length](admit-orders-by-length.md) | `admit` ordered keys by the length of their names |
| [apply-erases-all-names](apply-erases-all-names.md) | One bad cell made `apply` erase every name |
| [apply-erases-regions](apply-erases-regions.md) | A list with no regions moved every site to "default" |
| [dead-addresses-pass-for-public](dead-addresses-pass-for-public.md) | `apply` swapped a fleet for sites that nobody could dial |
| [dotted-placeholder](dotted-placeholder.md) | `t.b.d.` and `0.0.0.0` in a host list became members in silence |
| [empty-file-is-staged](empty-file-is-staged.md) | An empty file was staged as the next release |
| [evidence-out-of-order](evidence-out-of-order.md) | `verify` refused a true proof whose evidence was out of order |
| [host-list-loses-rows](host-list-loses-rows.md) | A host list lost rows in silence |
| [host-list-still-loses-rows](host-list-still-loses-rows.md) | Ditto marks and other errors still lost rows of a host list |
| [key-file-hides-another](key-file-hides-another.md) | An old key file hid a new one |
| [label-skips-rows](label-skips-rows.md) | `label --hosts` skipped rows in silence |
| [large-period-cannot-be-used](large-period-cannot-be-used.md) | A large period was granted, but was of no use in a receipt or a command |
| [lines-exit-status](lines-exit-status.md) | `update --lines` said "no effect" after it had saved lines |
| [lost-output-passes-for-success](lost-output-passes-for-success.md) | `roster show` and `--dry-run` reported success although their output was lost |
| [moves-to-dead-addresses](moves-to-dead-addresses.md) | `apply` moved every site to a dead port |
| [mqtt-blank-line-in-password](mqtt-blank-line-in-password.md) | A blank last line spoiled the broker's password |
| [mqtt-certificate-advice](mqtt-certificate-advice.md) | The bridge's advice on certificates misled |
| [mqtt-signs-thiefs-topics](mqtt-signs-thiefs-topics.md) | After a new key, the bridge signed a thief's topics |
| [old-file-called-forged](old-file-called-forged.md) | A genuine old roster file was called forged |
| [page-search-opens-wrong-site](page-search-opens-wrong-site.md) | The page's search opened the wrong site |
| [private-column-is-read](private-column-is-read.md) | A private column was read as the region or the port |
| [rating-is-only-a-label](rating-is-only-a-label.md) | Most commands took a host list's ratings for labels |
| [real-hosts-refused](real-hosts-refused.md) | Host lists that the release took were refused as holding a placeholder |
| [salvage-ignores-unknown-keys](salvage-ignores-unknown-keys.md) | The salvage route ignored unknown query keys |
| [slip-frees-sold-periods](slip-frees-sold-periods.md) | A slip in `--free-from` freed periods that were sold |
| [stage-passes-exposed-api](stage-passes-exposed-api.md) | `upgrade stage` passed settings with which the node then refused to start |
| [stranger-passes-for-second-site](stranger-passes-for-second-site.md) | Any listener passed for the second site of a pair |
| [time-slips-to-earlier-period](time-slips-to-earlier-period.md) | A time inside a period was moved back in silence |
| [totals-row-becomes-members](totals-row-becomes-members.md) | A row of totals or a placeholder in a host list became members |
| [true-old-receipt-is-refused](true-old-receipt-is-refused.md) | A true receipt of 0.4.0 was refused |
| [verify-passes-false-update](verify-passes-false-update.md) | `verify` passed a false `update`, and a missing `restarted` |
| [verify-passes-salvage-text](verify-passes-salvage-text.md) | `verify` passed a file with any text in `proof.beyond` |
| [verify-unsigned-text](verify-unsigned-text.md) | `verify` accepted a forged answer after a true one, and unknown keys |
| [mqtt-guesses-followers-limit](mqtt-guesses-followers-limit.md) | At a capped follower, the bridge left out topics that fit |

## A library, a proxy or the system did not act as assumed

| Entry | What went wrong |
|---|---|
| [answer-from-other-address](answer-from-other-address.md) | A host with two addresses answered datagrams from the wrong one |
| [child-keeps-folder-locked](child-keeps-folder-locked.md) | The store's tests met their own locks |
| [closed-output-aborts](closed-output-aborts.md) | Commands aborted on a closed output, some after they had changed files |
| [goaway-fails-unsent-requests](goaway-fails-unsent-requests.md) | The Rust client failed requests that a closing connection had turned away |
| [large-alignment-stops-node](large-alignment-stops-node.md) | A file system that wants over 4 KiB of alignment stopped the node |
| [memory-kept-after-a-restart](memory-kept-after-a-restart.md) | The allocator kept what reading the log had taken |
| [mqtt-connections-mixed](mqtt-connections-mixed.md) | The bridge took one connection's packets for the next's |
| [mqtt-drop-behind-large-messages](mqtt-drop-behind-large-messages.md) | A drop behind a few large messages went unnoticed |
| [mqtt-dropped-message-ignored](mqtt-dropped-message-ignored.md) | The bridge ignored a retained message that the broker had dropped |
| [mqtt-ipv6-tls](mqtt-ipv6-tls.md) | `mqtts://[::1]` never connected |
| [mqtt-large-message-blocks](mqtt-large-message-blocks.md) | One large retained message on a slow link blocked the bridge |
| [mqtt-shared-filter](mqtt-shared-filter.md) | A restart with a shared filter emptied the slot |
| [narrow-tunnel](narrow-tunnel.md) | Behind a tunnel that lost packets of 1,280 bytes, a site was ready and every operation failed |
| [old-cbor2-spoils-values](old-cbor2-spoils-values.md) | The Python client returned bytes that nobody wrote |
| [proxy-without-http2](proxy-without-http2.md) | Behind a default nginx the commands gave the wrong advice and the wrong status |
| [refused-stream-fails-lines](refused-stream-fails-lines.md) | The Rust client failed requests that a proxy had no room for |
| [reload-kills-joining-site](reload-kills-joining-site.md) | A reload killed a site that waited to join |
| [root-locks-the-node-out](root-locks-the-node-out.md) | A command run as root locked the node out of its log |
| [setting-turns-token-off](setting-turns-token-off.md) | Any `--set` turned the package's token off |
| [upgrade-stops-at-prompt](upgrade-stops-at-prompt.md) | The token's fix stopped unattended upgrades |
| [role-change-needs-the-programs-file](role-change-needs-the-programs-file.md) | A change of role ended a node whose program had been replaced |

## A test or a document was at fault

| Entry | What went wrong |
|---|---|
| [blackout-fixes-untested](blackout-fixes-untested.md) | The fixes for a blackout of 600 had no test |
| [bounds-missed-under-version-9](bounds-missed-under-version-9.md) | Eleven bounds were checked only under wire version 8, or after a first write (open) |
| [bugs-were-listed-as-assumptions](bugs-were-listed-as-assumptions.md) | Open bugs were listed as assumptions and limits |
| [chance-failures-in-ci](chance-failures-in-ci.md) | Five checks failed by chance |
| [documents-disagree](documents-disagree.md) | The documents contradicted each other in 24 places |
| [hub-tests-weakened](hub-tests-weakened.md) | Two tests of hubs faulted only a fixed third of them |
| [new-key-lacks-token-files](new-key-lacks-token-files.md) | The steps for a new key left out the token and TLS files |
| [roster-test-misses-its-refusal](roster-test-misses-its-refusal.md) | A roster test missed the node's refusal on a busy machine |
| [seed-that-did-not-end](seed-that-did-not-end.md) | Seed 20772 seemed not to end |
| [stale-scans-under-another-promise](stale-scans-under-another-promise.md) | A test expected stale scans under one promise, and got them under another |

## The cause is not known

| Entry | What went wrong |
|---|---|
| [bare-quorum-with-starved-voters](bare-quorum-with-starved-voters.md) | A bare quorum of 600 with starved voters stalled for 4.5 s (mostly fixed) |
| [late-call-with-least-caps](late-call-with-least-caps.md) | A call took 7 s after the faults had ended |
| [mqtt-needless-doubt](mqtt-needless-doubt.md) | The bridge doubted a topic needlessly |
| [node-stays-behind-among-liars](node-stays-behind-among-liars.md) | One node of 600 stayed behind among 199 liars, and that is still open |
| [stall-after-one-pause](stall-after-one-pause.md) | Operations stalled for up to 30 s after one pause, and it has not been seen again |
| [recovered-voter-stays-away](recovered-voter-stays-away.md) | A voter whose link had recovered stayed out of the rounds |
| [slow-readers-hold-up-a-neighbour](slow-readers-hold-up-a-neighbour.md) | Slow readers failed the scans of a quick client at the same address |
| [thin-followers-tails-grew](thin-followers-tails-grew.md) | Thin sites' slowest scans waited for a place in the client, and for needless moves |
| [dead-hub-before-slow-one](dead-hub-before-slow-one.md) | Scanners asked a dead hub where a slow one would have answered |
| [two-incumbents](two-incumbents.md) | Two cutters made the same cuts, and nodes differed over the incumbent for a term |
| [cut-leaves-out-a-rows-followers](cut-leaves-out-a-rows-followers.md) | A cutter with a late source fetched that row's voters, and left out its followers |
| [gateway-holds-late-entries](gateway-holds-late-entries.md) | A gateway held followers' entries for a round after its third send |
| [idle-rounds-after-a-blackout](idle-rounds-after-a-blackout.md) | Cutters waited for owners whose takes had come, and all waited for a first cutter that could not vote yet |
| [turns-pass-an-owner-over](turns-pass-an-owner-over.md) | A changing cycle kept passing over one owner of large values |
| [verdicts-of-the-last-roster](verdicts-of-the-last-roster.md) | A voter that entered a roster while it unpacked a bundle banned the correct sender |
| [second-try-overtaken](second-try-overtaken.md) | A thin voter gave up a connection whose slow handshake had just ended |
| [paced-rivals-after-relays-die](paced-rivals-after-relays-die.md) | Voters got rival cuts in different orders as their ways mended, and paused between vouches |
| [feeder-and-node-deadlock](feeder-and-node-deadlock.md) | A voter's feeder and its rounds could lock each other for good |
| [far-follower-never-serves](far-follower-never-serves.md) | A follower at round trips of 2.7 s closed every handshake |
| [unchecked-pieces-fill-follower](unchecked-pieces-fill-follower.md) | A lying upstream could fill a follower's memory with pieces of a view |
| [late-claims-are-hidden](late-claims-are-hidden.md) | A new process hid a dead one's last give-back or mark |
| [ledger-keeps-what-was-undone](ledger-keeps-what-was-undone.md) | The ledger believed a list that could not follow from the last |
| [disaster-fails-true-ledger](disaster-fails-true-ledger.md) | A ledger's proofs lacked a view across a disaster |
| [refused-claim-stays-undecided](refused-claim-stays-undecided.md) | The ledger counted a claim that had stepped back |
| [refused-repeat-still-counts](refused-repeat-still-counts.md) | A repeat was refused before its claim's withdrawal was saved |
| [mqtt-drop-behind-retained-copies](mqtt-drop-behind-retained-copies.md) | The bridge missed a drop behind retained copies |
| [refused-bid-keeps-its-mark](refused-bid-keeps-its-mark.md) | A bid that a new roster refused stayed granted |
| [way-back-forgets-ids](way-back-forgets-ids.md) | The way back to wire version 8 forgot given-back ids |
| [missed-grant-stays-undecided](missed-grant-stays-undecided.md) | A grant that an archive missed had no mark |
| [hung-disk-stops-selling](hung-disk-stops-selling.md) | The clerk waited for a hung disk |
| [dropped-grant-is-called-over](dropped-grant-is-called-over.md) | The repeat of a grant whose period was dropped got `over` |
| [few-slots-charged-as-all](few-slots-charged-as-all.md) | Among 100,000 slots, scans that overlapped had their connection reset |
| [rebuild-fetches-old-checkpoints](rebuild-fetches-old-checkpoints.md) | After a restart among 100,000 homes, voters fetched each other's checkpoints |
| [line-refuses-a-closed-loop](line-refuses-a-closed-loop.md) | 200 HTTP/1.1 clients that all read promptly had scans refused |
| [pooled-clients-lock-out-a-newcomer](pooled-clients-lock-out-a-newcomer.md) | A change since 0.5.0 let 1,024 pooled connections keep every new one out |
| [void-cells-fill-guests](void-cells-fill-guests.md) | One liar's void cells took a follower among 100,000 slots to 308 MiB |
| [own-roster-fills-archives-memory](own-roster-fills-archives-memory.md) | A roster that a liar signed itself filled its archive's memory |
| [long-error-fills-memory](long-error-fills-memory.md) | A long error filled an archive's memory |
