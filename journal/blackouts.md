# A blackout of 600

**Problem.** All 600 nodes of the fleet were killed under the full load, and started again a second or two later. They did not come back: after 30 s the machines were still full, and no scan had finished.
Smaller clusters and the simulator had shown nothing, since there the work of a start fits. Status and the counts of messages by kind, read every 2 s, showed four storms that fed each other.

| Storm | A node's share | Fix |
|---|---|---|
| Everyone else seemed absent, so each node took itself for its block's only hub | 2,700 questions and answers a second | No one is excused while over 100 and half seem absent |
| Each node asked all 599 again every 0.7 s while it rebuilt, and scanners kept hedging | 650 and 370 messages a second | A rebuilding node asks a dozen. A starting scanner asks once in 2 ms a voter |
| The test for NAT timed out, so nodes took themselves for hidden, and knocked and forwarded | 5,000 messages | The test allows 25 ms a voter, and eight diallers outweigh it |
| A request for a shard timed out before its handshake ended, and went to another peer | 1,200 connections | It allows 4 ms for each voter beyond 100 |

| Build | From the restart to the first scan | To the first update |
|---|---|---|
| The first fix alone | Over 30 s | Over 30 s |
| With the second, and the eight diallers | 14 s | 19 s |
| All | 5.7 s | 7.3 s |

Each is one run. The last sites were served after about 14 s, against a target of 3, and the last release took 1.6 to 5.7. What is left is two inquiries from each to all, and about 300 connections a node for shards.

The first fix at first held for any size. That moved the start of every simulated run, and two tests of slow links, which sit close to their limits, then failed (5.16 s against 5, for one).
It now leaves fleets of up to 100 as they were, where the storm is small.

**Weak points.** The waits are scaled by the fleet's size, and not by anything measured. No test covers these fixes: it takes hundreds of nodes on machines that are short of processor time, and the simulator's
machines run 64 times as fast until every member votes.

## Lateness makes no more requests

**Problem.** A profile of 0.3.0 showed that a start cost each node 4.8 ms for every peer, and that 320 nodes on 8 cores never came back. Each dialled thousands of times, since its handshakes timed out together behind other work.

| Cost | Change |
|---|---|
| Handshakes by TCP timed out together | Those that have begun go first, and hold back new dials and accepts. A dial does not time out while its answer waits to be read |
| Seven X25519 operations for each peer | Three. The pair's static secret is derived once, and `NNpsk0` replaces `KK`. A thief of a node's key can now pose as others to that node, which is faulty by then anyway. [Signatures have since closed that](#signing-the-handshake) |
| About 12 inquiries and answers for each peer | About 4. A repeat goes to a sample, and to the rest only if the sample shows a loss. A member sends its answer again unasked once that counts |
| A request for a shard that timed out went to a new peer | Answers earn further requests, and a timeout only 12. Peers that are connected come first, and the wait doubles |
| Polls that could not succeed took 40% of the processor | Among over 100, a node does not poll until it has a fresh view, or until answers and shards stop coming |

**What failed.** A first version kept one fetching job for each shard, and preferred peers that had been heard. Among 200 on a starved machine it still opened 326 connections a node, against 378 before:
whoever was heard first was asked, and each timeout began a new job. It also asked a peer again when their session opened, which under load only doubled the first inquiry.

### Results

The changes were not measured one by one. On the fleet, with one run each and before the last two rows had their final form, the first update came 3.4 s after the restart against 4.6 with 0.3.0.
The last site's came after about 5 s, against over 9.

On one machine of 32 cores, 600 nodes were killed under 2 updates and 1 scan a second each. That load went on, and all were started at one moment. Times are seconds from then.

| Build | First update | Last site's | All ready | A first start: all ready | Its processor time, ms a peer |
|---|---|---|---|---|---|
| 0.3.0, three runs | Over 100, 69, 79 | Over 100, 79, 97 | Over 100, 82, 100 | 30, 26, 25 | 1.9, 1.6, 1.7 |
| An early form of these changes, one run | 16 | 34 | 38 | 18 | 1.0 |
| With members that say when they run late, three runs in turn with 0.3.0 | 15, 20, 18 | Over 100, 100, 68 | Over 100, 103, 71 | 18, 16, 16 | 1.0, 0.9, 0.9 |
| And none says so once over a third have (**kept**), one run | 15 | 42 | 45 | 19 | 1.1 |

In the third row each node told all others up to 17 times that it was late, or no longer so. With the second row's build, 320 nodes on 8 cores were ready in 38 s, in one run.

**What is left.** After the first update, polls take half of the processor time and three quarters of the messages, so the last sites wait. A node still opens about 280 connections, where a first start needs 100.
A start still costs each node 1 ms a peer, and 2,000 voters were not run.

## What the last sites wait for

**Problem.** On the fleet the first update ended 5.6 s after the restart. In one run, 0.7% of calls, or one machine's, went on failing for 20 s. That run had no trace, and two traced runs did not repeat it.
Two of its nodes had left the rounds, so it may have been [a starved machine](bugs/bare-quorum-with-starved-voters.md).

A trace of the fleet showed the first two waits below. The other two showed in the simulator, among 40 voters on slow processors (`the_last_sites_wait_long_after_a_blackout`).

| Waste | Change (898edb1) | That test's longest update without just this change, seeds 0 to 3 |
|---|---|---|
| The first new round waited 1 s for a wave, though R11 lets no owner sign until it has ended | A cutter that has mustered and is below its floor cuts at once | 4.4 to 5.3 s |
| A node that rebuilt took its lag for a full link. Its tracers waited for handshakes, and the longer waits put off its shards by 0.5 s | Its lag starts no tracers while it rebuilds | 4.9 to 7.0 s |
| Among up to 100, polls that could not succeed took three quarters of the processors | A fleet of over 12 that fetches shards holds them back, as a large one does | 12.7 to 14.6 s |
| Among up to 100, each node asked all the others again and again while it rebuilt | It asks a sample until it has rebuilt | 5.4 to 5.9 s |

With none of the changes it is 16.7 to 19.7 s, and with all 4.2 to 5.7 s. So the first gains nothing there, and the test still misses its 5 s in about half the seeds.

| Fleet, seconds from the restart. One traced run each, on different machines | Before | A draft with the first three |
|---|---|---|
| The median node first asks for shards | 1.0 | 0.5 |
| The median node has rebuilt | 3.5 | 2.9 |
| The interrupted round has its certificate | 4.2 | 3.2 |
| The first new round has one | 5.3 | 3.3 |
| The first update ends | 5.6 | 3.8 |
| The last node has caught up in full | 10.3 | 6.1 |

The first run's machines lost 10% of their time to other tenants, and the second's 6%, which explains some of this.

**What is left.** Rebuilding is now most of the time. Every node decodes four or five batches, one after another, and asks about 60 peers for each.

The test that was expected to fail has since [become an ordinary one](bugs/last-sites-wait-after-a-blackout.md).

## Signing the handshake

**Problem.** To make a start cheaper, `Noise_KK` gave way to `NNpsk0`, whose only proof of identity is the secret that the two members share. A thief of one node's keys has all of that node's shared secrets.
So the thief could pose as any other member to that node, which 0.3.0 did not allow.

No promise rests on this. A node whose keys are stolen counts among the f, and the thief can itself sign whatever it could make that node sign.
But that site's own clients do lose something. Poll tags are made with the same shared secrets, so a thief who can also pose as hubs can give them stale scans, with no second member's help.

| Option | A node's work for each peer | Verdict |
|---|---|---|
| `KK`, as in 0.3.0 | Seven X25519 operations | snow derives the static secret again in every handshake |
| `NNpsk0` alone | Three | The hole above |
| One signed key for each process, used in every handshake | Two, and a signature's check | Sessions would stay open to a thief for the life of the process, and snow's fixed keys are meant only for tests. Not built |
| `NNpsk0`, and each end signs the handshake's hash | Three, a signature and its check | **Kept** |

The hash covers the cluster, both ends and the new keys, so a signature is of no use in another handshake. The shared secret stays, since its tag lets a node refuse a stranger's hello for the cost of a hash.
A hello and its reply each grow by 64 bytes.

**Test.** `a_thief_of_a_members_keys_cannot_pose_as_another_to_it` tries both roles. Forwarded letters and poll tags still rest on the shared secret alone, as in 0.3.0.
