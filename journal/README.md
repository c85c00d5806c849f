# Journal

One file for each design decision: the problem, what was tried, the figures at the time, and why we chose as we did. Today's figures are in
[docs/performance.md](../docs/performance.md).

Each entry uses the code, words and settings of its time. Today's rules are in [the specification](../docs/dev/spec.md). [bugs/](bugs/README.md) has the bugs, by cause.

## Decisions

| Entry | Decision | Status |
|---|---|---|
| **Protocol** | | |
| [no-lead](no-lead.md) | Nobody leads, and a kernel holds the rules | Stands |
| [cutters](cutters.md) | Who cuts a round: a new order each time, or a standing cutter | Stands, extended by [incumbent](incumbent.md) |
| [heights](heights.md) | A voter states its last vote as two numbers, not as its lock | Stands |
| [weights](weights.md) | A view's weight has 72 bits, in the same bytes, so that it is always exact | Stands |
| [giving-up-a-turn](giving-up-a-turn.md) | A member on a slow link gives up its turn, and catches up on the waves | Stands |
| [caps](caps.md) | Every cap and message size, and what happens when liars fill it | Stands |
| [twins](twins.md) | How two processes with one key find each other | Stands |
| [roster-changes](roster-changes.md) | Voters close a roster and hand its view over | Stands |
| [restarts](restarts.md) | Starting again when too few sites have their data | Stands |
| [assumptions](assumptions.md) | Which cases lie outside the promises, and why | Six rows went back to the known issues |
| [untested-issues](untested-issues.md) | Which open bugs have no expected failure, and why | Stands |
| [failing-closed](failing-closed.md) | A lost slot shows no value, and a node that can save nothing waits | Stands |
| [reservations](reservations.md) | The node keeps claims beside the value, and only the operator ends a doubt | Stands |
| [joining](joining.md) | A new site knocks until it is listed, and `apply` signs its whole plan first | Stands |
| [rolling-upgrades](rolling-upgrades.md) | The roster names the wire version, and the operator switches it | Stands |
| [bids](bids.md) | A claim is a bid over ranges of periods, and a full list refuses it | Stands |
| [takes-under-test](takes-under-test.md) | What a model tester tried against takes and claims, and a second reading of the changed checks | Stands |
| [what-a-site-may-sell](what-a-site-may-sell.md) | Leave to sell lives in the process, and a bid's past needs a mark or is left out | Stands |
| [marking-first](marking-first.md) | A grant is saved as granted before its answer, so the next process can free what is undecided | Stands |
| [bids-and-roles-under-test](bids-and-roles-under-test.md) | What a model tester tried against bids, roles and paged views, and a run of every weakening | Stands |
| [keeping-a-slot](keeping-a-slot.md) | A voter takes its slot while it catches up. Keeping a slot across rosters was built, and taken out | In part |
| [wire-9](wire-9.md) | A process takes its slot before it writes, and claims stay in the annex | Stands |
| [guests](guests.md) | Light sites and observers check everything, and ride on the voters' polls and cuts | Stands, but [light-signatures](light-signatures.md) replaced its tags on entries |
| [light-signatures](light-signatures.md) | Every voter checks light sites' signatures, in batches, and their tags are gone | Stands |
| [followers](followers.md) | Followers are pushed drafts of views, poll through a voter, and write with its wave | Stands |
| [lying-feeds](lying-feeds.md) | A follower times only its upstream's rivals, and a voter keeps its budgets for those that rank it highest | Stands, but for polls |
| [one-budget-for-polls](one-budget-for-polls.md) | A voter polls for all its guests from one budget, and repeats their lost polls itself | Stands |
| [followers-on-600-sites](followers-on-600-sites.md) | A follower signs before the certificate where a wave follows it closely. The cutter keeps its wait | Stands |
| [quicker-followers](quicker-followers.md) | A follower blames no one for its own lateness, and polls through one voter. The waves keep their pace | Stands, but for [the one voter](polls-through-both-voters.md) |
| [when-followers-sign](when-followers-sign.md) | The cutter gleans followers too, gateways gather late entries, and each follower learns its margin | Stands |
| [polls-through-both-voters](polls-through-both-voters.md) | A follower polls through both voters while they have room, and unpacks views on another thread | Stands |
| [followers-shares](followers-shares.md) | A follower rests after a value that is far larger than the voters', and longer the more do so | Stands |
| [thin-followers](thin-followers.md) | A very far follower stays with a voter, and differences count their skips in markers | Stands |
| [changing-roles](changing-roles.md) | A promoted or demoted site keeps its key, and starts again by itself | Stands |
| [guest-floods](guest-floods.md) | What hostile light sites may cost the voters | Stands |
| [homes](homes.md) | 100,000 light sites: their load generator, their budgets, and how a crowd collapsed | Stands, with most aims missed on real links |
| [cheaper-changes](cheaper-changes.md) | What a change costs among 100,000 slots: followers' views, the roster's files, and signing | Stands. The log still repeats the history |
| [homes-at-the-limit](homes-at-the-limit.md) | Views as differences, large changes as stubs, and what a crowd does when it is late | Stands. 100,000 beside the 600 are still not served |
| [fewer-asks](fewer-asks.md) | How late homes ask less, gateways say that they are busy, and fresh polls go first | Stands |
| [guests-and-their-links](guests-and-their-links.md) | How a guest copes with links that are dead, thin or narrow, and with lying gateways | Stands |
| [thin-voters](thin-voters.md) | When a voter that cannot keep up leaves the rounds, and how it is served | Replaced by [follower-mode](follower-mode.md) |
| [follower-mode](follower-mode.md) | A voter that cannot keep up runs a follower with its own kernel | Stands |
| [known-links](known-links.md) | A voter measures its link, and leaves the rounds before a load can flood it | Stands |
| [archive](archive.md) | A client of one node keeps views as changed cells, and a ledger of what sites listed | Stands |
| **Speed** | | |
| [polls](polls.md) | Scans ask voters under pairwise keys, not through the lead | Stands, but [hubs](hubs.md) replaced its portals |
| [hubs](hubs.md) | A block's members take turns as its hub | Stands |
| [poll-for-certificate](poll-for-certificate.md) | A scan returns a view that a quorum names, ahead of its certificate | Stands |
| [late-members](late-members.md) | Polls find late members, and ask as many hubs as failures call for | Partly replaced by [lateness](lateness.md) |
| [lateness](lateness.md) | Lateness is judged against peers, and makes no work. What each lie costs | Stands, but [scans-that-wait-for-views](scans-that-wait-for-views.md) replaced its rule for second ballots |
| [scans-that-wait-for-views](scans-that-wait-for-views.md) | A second vote waits for a collector's word, and repairs ask the signers | Stands |
| [slow-voters-in-a-quorum](slow-voters-in-a-quorum.md) | Slow owners sign early, and a quorum that needs slow voters costs what their links cost | Stands |
| [mixed-fleet-waves-and-polls](mixed-fleet-waves-and-polls.md) | One hub a block where slow voters are a reserve, copies of slow owners' entries, and scattered rows | Stands, and misses its aims |
| [polls-on-uneven-machines](polls-on-uneven-machines.md) | The slow voters make up for a late hub, a slow cutter resigns, and small bundles go as datagrams | Stands, and misses some aims |
| [quicker-polls](quicker-polls.md) | A beat that does not drift, backups at the next hub, and no turns for machines that often pause | Stands |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the main job on 600 sites beside its limit, and what gives way first under more load | Stands |
| [time-after-0.5](time-after-0.5.md) | The same before and after the changes for speed since 0.5.0, and the runs in turn with it | Measurements |
| [aggregators](aggregators.md) | A tree for cuts, shares and sums lost at 600 voters, and was taken out | Lost |
| [blackouts](blackouts.md) | What kept a fleet of 600 from coming back | Stands |
| [onset-of-a-load](onset-of-a-load.md) | A large fleet whose processors are full polls less often, and its waits allow for a new load | Stands |
| [pacing-waves](pacing-waves.md) | How waves of values are paced | Replaced by [beat-and-period](beat-and-period.md) and [stragglers](stragglers.md) |
| [beat-and-period](beat-and-period.md) | Owners pass, rounds leave slack, and a lone update goes at once | Stands |
| [late-owners](late-owners.md) | Whose slots are the oldest in a scan, and five changes that did not make them younger | Stands |
| [lone-updates](lone-updates.md) | In a small, quiet fleet, every voter adds up the shares | Stands |
| [stragglers](stragglers.md) | Where a round of 600 spends its time, and why the cut sets the beat | Stands |
| [forging-relays](forging-relays.md) | A sample of signatures finds forging sources, and collectors trust recent signers | Stands |
| [incumbent](incumbent.md) | Rounds among late and lying members: a stand-in keeps its turn | Stands |
| [shards](shards.md) | A voter stores one shard of each wave | Stands |
| [differences](differences.md) | Values travel as differences | Stands |
| [waves-in-flight](waves-in-flight.md) | One wave at a time | Stands |
| [tracers-both-ways](tracers-both-ways.md) | One measure of queues, and no request that is repeated on a timer alone | Stands |
| [full-links](full-links.md) | A tracer behind each entry paces a small fleet to its links | Replaced by [tracers-both-ways](tracers-both-ways.md) |
| [link-room](link-room.md) | Measuring a link's queue by acknowledgments, which lost to tracers | Lost to [tracers-both-ways](tracers-both-ways.md) |
| [allowances](allowances.md) | What a node spends on answers | Stands |
| [decoding-budget](decoding-budget.md) | How to bound what a message decodes to | Each list pays from one budget, and edits stay encoded until they are seen to be signed |
| [overflow-checks](overflow-checks.md) | Whether a release checks for overflow | In the three crates that answers rest on |
| [paged-views](paged-views.md) | Views and rosters lie in shared pages, and the log packs the values that settle | Stands |
| [wide-ids](wide-ids.md) | How to pass 16,384 slots, and which of them a follower is fed | 32 bits in memory, and a long form only for new numbers. The main slots, or all |
| **Node and clients** | | |
| [running-the-manual](running-the-manual.md) | Which commands of the manual have been run, and how | Stands |
| [runtime](runtime.md) | One plain event loop drives the core | Partly replaced by [threads-and-cost](threads-and-cost.md) |
| [a-voters-computing](a-voters-computing.md) | Where a voter's processor time goes among 600 sites, and which signature libraries were tried | In use |
| [threads-and-cost](threads-and-cost.md) | Rounds and TCP have a thread each, and where a round's processor time goes | Stands |
| [huge-pages](huge-pages.md) | Why resident memory kept rising | Stands |
| [interfaces](interfaces.md) | The cost of curl, the commands and each client | Stands |
| [floods](floods.md) | A node stops reading from a peer that floods it | Stands |
| [datagrams](datagrams.md) | Small messages go by UDP, and scans have a thread of their own | Stands, with the handshake of [blackouts](blackouts.md) |
| [nat](nat.md) | Sites that can only dial out go through those that can be dialled | Stands, extended by [routes](routes.md) |
| [routes](routes.md) | Searches for dead members share one step a second | Stands |
| [packet-size](packet-size.md) | Packets stay small, since some paths lose large ones | Stands |
| [store](store.md) | How the log reaches the disk | Stands |
| [a-thousand-sites-on-one-machine](a-thousand-sites-on-one-machine.md) | Where one machine's cycles go, updates that follow each other's ticket, and why 1,000 sites do not fit | Stands |
| [values-ahead](values-ahead.md) | Handing a client its values while its scan waits | Stands |
| [goodput](goodput.md) | What a node serves at up to four times its capacity, and how late it answers | Stands |
| [overload-measured-again](overload-measured-again.md) | Late scans share an encoding, and crowded updates yield. Goodput, starved voters, 600 sites and an hour's soak | Stands |
| [late-scans](late-scans.md) | Clients share scans that overlap, and a node sends the newest first | Stands |
| [chosen-slots](chosen-slots.md) | Proving part of a view, and checking histories of parts | Stands |
| [totals](totals.md) | Adding up a field exactly, dating values, and labelling light sites | Stands |
| [mqtt](mqtt.md) | What the MQTT bridge keeps | Stands, but [mqtt-reports](mqtt-reports.md) replaced its ranking |
| [mqtt-reports](mqtt-reports.md) | The bridge keeps live, retained and earlier messages apart, and never ranks them | Stands |
| [causes](causes.md) | Telling a slow link from a slow disk or processor | Stands |
| [packages](packages.md) | How releases are built and packaged | Stands |
| [sending-a-view](sending-a-view.md) | How a view reaches a client | Stands, extended by [values-ahead](values-ahead.md) |
| [strangers](strangers.md) | Clients that attack a node, with or without a token | Stands |
| [stuck-clients](stuck-clients.md) | Clients that hog a node | Partly replaced by [strangers](strangers.md) |
| [fencing-late-updates](fencing-late-updates.md) | A late request cannot overwrite a newer one | Stands, but selling now rests on [reservations](reservations.md) |
| [python-client](python-client.md) | The Python client's transport | Stands |
| [library-assumptions](library-assumptions.md) | What the code assumes about its libraries | Stands |
| [slow-members](slow-members.md) | How status finds a slow member | Stands |
| [lasting-evidence](lasting-evidence.md) | Where proof of equivocation is kept, and how scans carry it | Stands |
| [true-status](true-status.md) | The margin, ages and volatile storage | Stands |
| **Checking and measuring** | | |
| [the-manual](the-manual.md) | What the manual keeps, and where the rest went | Stands |
| [checks-that-had-weakened](checks-that-had-weakened.md) | Ported tests are checked by breaking what they test | Stands |
| [old-finds-on-0.5](old-finds-on-0.5.md) | Every earlier script of a bug is run again, and each failure sorted | Stands |
| [audit-of-0.5](audit-of-0.5.md) | The audit covers archives, totals and wide slots, and what it found | Stands |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Each chance failure is traced to its cause, and none is retried | Stands |
| [ci-time](ci-time.md) | Nearly all of CI runs side by side | Stands |
| [checking-the-protocol](checking-the-protocol.md) | Seeds, scripted traces and models | Stands |
| [simulating-large-fleets](simulating-large-fleets.md) | The simulator charges for work, predicts the fleet, and holds 10,000 members | Stands |
| [mutating-liar](mutating-liar.md) | A liar changes the fields of any message and signs it, and what it found | Stands |
| [panics-from-input](panics-from-input.md) | Which assertions, indexes and divisions hostile bytes can reach | Stands |
| [liars](liars.md) | Liars seal in secret and pick their seats, and what they found | Stands |
| [audit-of-0.4](audit-of-0.4.md) | Clients' records of a mixed fleet, checked against the promises | Stands |
| [untested-promises](untested-promises.md) | A second audit, of the promises that the first left out, and why its hour failed | Stands |
| [recording-a-history](recording-a-history.md) | A fleet's history in little space | Stands |
| [load-generator-cost](load-generator-cost.md) | What the load generator costs | Stands, but for [its threads](a-thousand-sites-on-one-machine.md#the-load-generator-was-the-limit) |
| [tuning-the-alternatives](tuning-the-alternatives.md) | How etcd and simplex were set up | Stands |

## Runs and records

| Entry | Holds |
|---|---|
| [fixes-after-0.5](fixes-after-0.5.md) | What the first fixes after 0.5.0 cost together, and the testers' scripts on them |
| [steps-and-memory-checked](steps-and-memory-checked.md) | 200 seeds of changes of roles, a roll from 0.5.0 and back, and each role's memory under attack |
| [checks-changed-after-0.5](checks-changed-after-0.5.md) | A second reading of each check that those fixes changed |
| [leads-after-0.5](leads-after-0.5.md) | What testers suspected, and had no time for |
| [second-reading-of-open-losses](second-reading-of-open-losses.md) | Which open losses and wrong answers have a fix left to try |
| [fleet-runs-of-0.4](fleet-runs-of-0.4.md) | What each speed step gains on the fleet |
| [beside-etcd-and-simplex](beside-etcd-and-simplex.md) | Every run of the three systems in turn |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes in 0.3.0 cost together |
| [fixes-left-to-try](fixes-left-to-try.md) | Which losses and wrong answers no fix can cure, and what is left to try for the rest |
| [counting-durations](counting-durations.md) | How the durations in the core and the node are counted, and which were merged or deleted |
| [one-machine-in-0.5](one-machine-in-0.5.md) | 100 voters in turn with 0.4.1, and 600 sites with followers in turn with etcd |
| [mixed-seeds](mixed-seeds.md) | Seeds that see a voter stay out |
| [hundred-thousand-seeds](hundred-thousand-seeds.md) | Large sweeps under wire version 9, and what they found |
| [fixes-after-0.4](fixes-after-0.4.md) | What the fixes after 0.4.0 cost, and what has yet to be checked |
| [results-of-0.5](results-of-0.5.md) | Every aim of 0.5.0 with its result, and each run on 600 sites |
| [results-after-0.5](results-after-0.5.md) | Every aim of the fixes after 0.5.0 with its result, and the testers' scripts that do not hold |
| [figures-of-0.5](figures-of-0.5.md) | Faults, more load and the even fleet in 0.5.0 |
| [figures-of-0.4](figures-of-0.4.md) | The figures of 0.4.0 |
| [figures-before-0.4](figures-before-0.4.md) | The figures of 0.2.0, 0.3.0 and a draft of 0.4.0 |
| [figures-of-early-0.2](figures-of-early-0.2.md) | What lies and an upgrade cost in the first builds with no lead |
| [figures-of-0.1](figures-of-0.1.md) | Every figure of release 0.1.0 and its forerunners |
| [baseline](baseline.md) | The plain design, against which the rest is measured |
| [fleet](fleet.md) | What real machines showed, and what was changed for them |
| [processor](processor.md) | Where the time goes, and what is left to try |
| [changes-before-0.1](changes-before-0.1.md) | The changelog of the builds before the first release |

## The core of 0.1.0

That core had a lead, and was replaced whole. [no-lead](no-lead.md) says why.

| Entry | Decision | Status |
|---|---|---|
| **The lead** | | |
| [leads](leads.md) | Voters follow a term, which is only a hint | Replaced by [no-lead](no-lead.md) |
| [busy-lead](busy-lead.md) | Voters bear with a lead that is busy and not gone | Replaced by [no-lead](no-lead.md) |
| [neglect](neglect.md) | Voters see for themselves what a lead leaves out | Replaced by [no-lead](no-lead.md) |
| [forks-and-slow-leads](forks-and-slow-leads.md) | A lead that forks is proven, and a successor goes around the lead's heads | Replaced by [no-lead](no-lead.md) |
| [proofs-against-leads](proofs-against-leads.md) | A voter that catches the lead shows the rest, or else bears with it | Replaced by [no-lead](no-lead.md) |
| [leaps](leaps.md) | Voters serve successors in order, and successors stand again, so that no liar succeeds itself | Replaced by [no-lead](no-lead.md) |
| [stalls](stalls.md) | Forgetting stalls early cost messages and no time, so only the judging of a lead's pace does it | Replaced by [no-lead](no-lead.md) |
| [stall-among-19-liars](stall-among-19-liars.md) | One lead that splits the votes stops every scan, on idle machines | Replaced by [no-lead](no-lead.md) |
| [longest-update](longest-update.md) | Why an update waits over 500 ms when a machine fails, and what was tried | Replaced by [no-lead](no-lead.md) |
| [connection-storms](connection-storms.md) | A lead connects to everyone before it needs to | Replaced by [datagrams](datagrams.md) |
| [slow-region](slow-region.md) | A lead on a slow link stands aside | Replaced by [giving-up-a-turn](giving-up-a-turn.md) |
| **Heads and portals** | | |
| [bad-shares-and-heads](bad-shares-and-heads.md) | Heads search for bad shares, and are replaced only on their voters' word | Replaced by [no-lead](no-lead.md) |
| [certificates-at-heads](certificates-at-heads.md) | Heads make each certificate themselves | Replaced by [no-lead](no-lead.md) |
| [portals](portals.md) | Portals follow from the roster, apart from the heads | Replaced by [hubs](hubs.md) |
| [portal-records](portal-records.md) | Scanners remember which portals failed them, and portals ask missing voters directly | Replaced by [hubs](hubs.md) |
| [deputies](deputies.md) | Polls go around lying heads | Replaced by [hubs](hubs.md) |
| [slow-links](slow-links.md) | A poll takes two routes only on a slow link | Replaced by [hubs](hubs.md) |
| **Waves** | | |
| [claims](claims.md) | Owners sign a wave together | Replaced by [no-lead](no-lead.md) |
| [pacing-and-levels](pacing-and-levels.md) | Waves are spaced out, and take three hops in a large fleet | Replaced by [beat-and-period](beat-and-period.md) |
| [far-waves](far-waves.md) | Where every hop is slow, a wave spreads during the last one's votes | Replaced by [no-lead](no-lead.md) |
| [slow-quorum](slow-quorum.md) | A small cluster times its quorum, and saves hops when that is slow | Replaced by [giving-up-a-turn](giving-up-a-turn.md) |
| [gaps](gaps.md) | Neighbours supply what a wave lacks | Its idea stands, in the core of [no-lead](no-lead.md) |
| [late-sources](late-sources.md) | A source is judged against the other sources | Replaced by [no-lead](no-lead.md) |
| [values-among-liars](values-among-liars.md) | Forgeries are traced to their source, and liars' entries get little of a wave | Replaced by [no-lead](no-lead.md) |
| **Faults and overload** | | |
| [going-around-liars](going-around-liars.md) | How nodes find and avoid peers that slow them | Replaced by [no-lead](no-lead.md) |
| [penalties](penalties.md) | Each penalty fits its lie, and liars are still served | Replaced by [no-lead](no-lead.md) |
| [recovery](recovery.md) | Why service was slow to return after a cut or a blackout | Replaced by [blackouts](blackouts.md) |
| [overload](overload.md) | Timeouts grow when a node is short of processor | Replaced by [lateness](lateness.md) |
| [homes-beside-600](homes-beside-600.md) | Profiles of 100,000 homes beside 600 sites, their cures, and the last runs of the mixed fleet | In use |
| [limits-on-600-sites](limits-on-600-sites.md) | Overload and recovery on the mixed fleet, beside 0.5.0 | Measurements |
| [checks-changed-for-overload](checks-changed-for-overload.md) | A second reader's verdict on each check that those fixes changed | Record |
| [full-processors](full-processors.md) | Serving a starved voter's clients in batches | Lost |
| [backing-off](backing-off.md) | Polls make way for rounds that are late, by one measure that every node takes | In use |
| [one-machine](one-machine.md) | Where the time goes when 100 or 600 nodes share 32 cores, and what did not help | Replaced by [threads-and-cost](threads-and-cost.md) |
| [spare-thread](spare-thread.md) | Pairings and coding run behind all else | Replaced by [threads-and-cost](threads-and-cost.md) |
| [selling-and-archive-checked](selling-and-archive-checked.md) | The loads, tests and audit runs that check the fixes of selling and of the archive | Record |
