# Wire version 9

**Problem.** Claims rode with every value, and two processes with one key could erase each other's grants ([the bug](bugs/second-copy-erases-grant.md)). Bids, followers and 100,000 slots need new messages and records too. Each new version costs a fleet a switch, so all of them share one.

## The layout

| Part | Messages | Records | The view's hash | Its weight | State |
|---|---|---|---|---|---|
| Claims in the annex alone | None. A seller's value ends in a pointer of 21 bytes | None | As before | As before | Built |
| Takes | None. A take is an entry with an odd seq | Views and batches may name a third cell | The take is folded into the slot's leaf, after the annex | Three seqs a slot | Built |
| Bids | None. They are a new encoding of the bytes in the annex, which the kernel never reads. It must differ from today's in its first bytes, and not begin `ff ff` | None. Bids have receipts of their own | As before | As before | [Built](bids.md) |
| Followers | Their entries travel in their gateway's bundles, and the feed is a guests' message | A new edit of the guests, refused under version 8 | As before | More slots | Planned |
| Large changes | None | New edits for tables of labels and for amended pools, refused under version 8 | As before | As before | [Built](paged-views.md#the-roster) |
| Packed values | None | A new kind of state, which no checkpoint has | As before | As before | [Built](paged-views.md#wear) |
| Wider ids | An id past the old ones gets a long form | The same | A leaf names no id, so old proofs stay valid | [72 bits](weights.md) | [Built](wide-ids.md) |

Nothing changes the shape of a record that is written under version 8, so the disk format is still 5. A release of version 8 does not start under a roster of version 9.

**The switch** converts nothing. A site's claims are those of the newer of its slot and its annex, as before, unless that is a value which points to the annex. So a seller that is off keeps its grants. Before its first value under version 9, a seller writes its claims to the annex, and waits for a view that shows them.

**The way back** needs no takes in the view, and no pointers.

- Takes end with their roster, under any version. So the way back takes the same path as every other change, and a node rewrites its log once the first view is certified.
- A seller that runs saves its claims again by itself. Until then, 0.4.1 takes the pointer for a garbled list and counts the site at its full rating, which sells nothing twice.

## Options for the claims

| Option | Result |
|---|---|
| A bare value under version 9 says nothing of claims, by its seq's roster | No extra byte. But after going back, 0.4.1 reads an absent seller's bare value as "no claims", and oversells |
| Raise each annex above its slot in the hand-over to version 8 | Two hand-overs can then give one seq two lists, which voids the annex. No free seqs lie between two rosters |
| One entry that fills both cells | Saves the round below. But an entry's cell follows from its digest everywhere, and the annex would keep a copy of the value |
| **A pointer in the value** | Chosen. 21 bytes in each value of a site that has claims, in place of up to 8,211 |

**Cost.** A cut has one entry of a slot, so claims and values take turns. A claim goes first, and the value that it held up goes before the next claim. A site that updates all the time and reserves in a row therefore gets one write of claims in two rounds, where it got one in each.
A guest that reads a slot still fetches its claims, though only when they change.

## Options for takes

| Option | Result |
|---|---|
| A take in the slot or in the annex | It must repeat the value or the claims from a view that may be old. [Refuted before](bugs/second-copy-erases-grant.md#two-copies-in-step) |
| A third cell, told by a mark in the digest | During a roll, a liar could sign a body to which the two releases give different digests |
| A third cell with its own number in batches | Takes would never meet values. But every table of the core is by slot |
| **A third cell, told by an odd seq** | Chosen. Version 8 cuts no odd seq, no digest changes, and a take never shares a seq with a value |
| Takes that last across rosters | Saves two rounds after each change, as [keeping a slot](keeping-a-slot.md) now does. But the way back would need a rare path of its own through hand-overs, salvages and logs |

**Cost.** A process's first write under each roster waits two more rounds, and its first reservation three. A light site's grant takes one write, where it took two. No process waits 3 s any more.
On a thin link each of those rounds costs a whole view. With `sim/tests/thin_voters.rs` run under version 9, the thin voter's slowest call across a change of the roster took 16.4 s, where the test allows 15. The slowest call in a quorum that needs that voter took 5.9 s, where it allows 4.75.
A take could be signed one round below the floor, which would save a round. That was not built: it can tie with a dead process's take, and a liar could then stop the next process by certifying that one late.

A stray copy that writes now stops its original, where it used to be the one that stopped. A liar can sign two takes at one seq with no penalty, which makes some voters fetch that entry.

In the main job, takes cost no wait that shows. `scripts/bench/local PROGRAM 100 --duration 15` ran three times in turn on an idle machine with 32 cores, just before and after the change. The first runs lost 12% and 5% of their time to other tenants.

| | Scan p99, ms | Acknowledgment p99, ms | Cores a node |
|---|---|---|---|
| Version 8 | 23.7, 15.3, 13.6 | 195, 146, 137 | 0.186, 0.184, 0.178 |
| Version 9 | 18.5, 14.4, 13.9 | 173, 140, 138 | 0.187, 0.187, 0.184 |

A view's hash now takes one more small hash for each slot that has been written under the roster. That was not measured among 600 voters or 10,000 slots.

## The model check

`crates/kernel/tests/model/takes` runs real kernels. Entries land late or never, rounds have several views, and gateways show any of them. No grant was erased, and no seq got two values.

| Search | States |
|---|---|
| A holder and a second copy, 6 rounds | 292,924 |
| Two copies that begin together, 6 rounds | 1,772,531 |
| A holder and two more copies, 4 rounds | 216,680 |
| Two copies and a change of the roster, 5 rounds | 3,173,900 |

The tests run the second and the last with smaller bounds, and add seeded walks with three copies, lost disks and both switches.

**What the abstract model had left out.**

- Both copies could stop across a change of the roster. The new holder took the old one's late entry for a standby's (R2). A process that has signed a take now looks only at entries from its own first write on.
- The desk builds its claims on a scan from before the take. It now reads its slot again from the view that acknowledges its first write. For the same reason, a process that has written stops at a tie, and does not take the slot again.
- A view can weigh less than one of an earlier roster. Heights compare rounds first, so only the simulator's check had to change.

**What real processes showed.**

- A light copy that signed its take on an old view lost to the other copy's value each time, failed each update, and never stopped. It now finishes its take. To stop it there was not safe, since its take may still land and stop the other too.
- A restarted standby had no take, so it gave way to its original, which the standby's earlier take then stopped. A voter now ranks by its folder's last take.

**The first real switch.** In `.ci/checks/rolling`, seven voters and three guests of 0.4.1 rolled to this program under load, went to version 9 and back, and rolled back. One seller was off for both switches. In two runs, with 473 and 481 grants, nothing was lost or oversold, and only calls at a restarting node failed.
Gateways tell old guests by a protocol name in the TLS handshake. A new knock would have kept new guests out of old gateways.

**Wrong at first.** Three weakened rules passed the search, because it ran its holder for a fixed number of rounds, and never asked that a copy stop. The search reported that all copies stop, in runs that could not happen. A kernel's fingerprint prints four bytes of each digest, and all claims share those. An observer's number is that of an annex, so observers took slot 0's take for a twin's, which the seeds found.

## Under overload

28 voters had 30 updates and 7.5 scans a second each, and a cgroup held each to 3% of a core. These are the updates that failed, in three runs in turn on a quiet 32-core machine. No promise was broken.

| The limit begins | 0.4.1 | bc0b1630, under version 9 |
|---|---|---|
| After 8 s of load | 1.8, 1.6, 0.3% | 3.7, 6.1, 4.0% |
| With the load | 1.5, 0.8, 0.7% | **38.7, 21.0, 54.7%** |

In those first 8 s, with no limit, updates' median was 151 to 161 ms against 114 to 116, and their p99 647 to 927 against 171 to 223.
We blamed the two further rounds of a first write. The main cause was [a misnamed take](bugs/cut-misnames-a-light-take.md).

## Seeds

These first sweeps are from seed 200000, under version 9 for all but the last. [Larger ones](hundred-thousand-seeds.md) came later.

| Kind | Seeds | Failed |
|---|---|---|
| Plain | 1,500 | None |
| `--mutants` | 500 | None |
| `--changes` | 600 | Two [stall](bugs/hand-over-of-takes-alone.md) |
| `--rivals` | 500 | One stalls in the same way |
| `--guests` | 600 | 200141 is late, at 7.3 s, for [a misnamed take](hundred-thousand-seeds.md#older-seeds) |
| `--followers` | 400 | 200093 is late, at 6.1 s, for the same |
| `--changes --switches` | 600 | In 200083, 200279, 200280 and 200575, a node said that another process had written its slot |

## The scripted tests under version 9

New fleets run version 9, so the simulator's scripts, seeds and `measure` now do too. With the default changed at 5edd57a4, 37 of 617 tests failed, and none by a wrong answer. No limit or seed of any was changed.

| Tests | Why they failed | Now |
|---|---|---|
| Eleven that take a first update for one round, such as `one_liar_leaves_220_seals…` and `a_lone_update_takes_four…`, and two in `pacing` | The script met a take where it meant a value | Their members write once beforehand, by `take_slots` or `measure --taken` |
| Five that read the grid, an entry or the annexes as version 8 has them, and one that counted on an open round | Rows are scattered, values travel as edits, and takes are listed with annexes | They read those as version 9 has them. `annexes_keep_every_promise…` would have passed on takes alone |
| `a_light_site_that_signs_ahead…` | The lie signed nothing valid. Mended, it gets 61 values in 10 s, where the test allows 60. Not traced | Under version 8 |
| `a_light_site_is_shown…`, `a_claim_after_a_lost_disk…`, `it_serves_among_voters_that_have_no_feed` | They are about a rule of version 8, or about voters of 0.4.1 | Under version 8 |
| The three below, and `it_stays_away_when_the_roster_changes` | **A take's two further rounds** | Under version 8, beside an expected failure under 9 |
| `a_third_of_the_relays_forging…` | Correct voters ask for 22 to 48 lists in a second, on each of four seeds, and for none under version 8 | [Fixed](bugs/banned-cutter-costs-lists.md), and under both |
| Mixed seeds 673 and 1389 | [They are late](bugs/late-mixed-seeds.md#under-wire-version-9) | The same |
| Seven whose outcome varies with the seed | See below | Under version 8 only |

**What a take costs where rounds are slow.** These are regressions against 0.4.1, in a process's first updates.

| Longest call, in seconds | Limit | Version 9 |
|---|---|---|
| 40 sites on slow processors, after a blackout | 5 | 5.2 to 6.2, in 7 of 12 seeds |
| A bare quorum with two starved voters, as a load begins | 5 | 6.2 |
| 200 voters on six cores, as a load begins | 3.5 | 3.8 |

We looked for a cure, and built none. Both rounds are in R23's argument. The second is empty, but on a full processor its pairings are the cost, and not its pacing.
A take at every start would hide both rounds, but a standby would then stop its original just by starting.

**Tests that pass by their seeds' luck.** We ran six of those seven on three other sets of seeds, under each version. So four of them state more than the system keeps, under version 8 too.

| Test | Sets that failed, of three: version 8, version 9 | How |
|---|---|---|
| `repeats_do_not_keep_a_link_full…` | 2, 2 | A call takes 5.2 to 6.1 s |
| `a_quorum_that_needs_the_slow_members…` | 2, 1 | One call in 24 seeds passes its 5 or 10 round trips |
| `hidden_voters_that_are_away_are_called_back…` | 2, 1 | In one seed of four, a call takes over 5 s |
| `a_calm_fleet_asks_one_hub…` | 1, 1 | One poll of 534 goes to further hubs |
| `where_every_hop_is_slow…`, `it_does_on_far_links…` | 0, 0 | Only their own seeds fail under version 9 |

The seventh is `known_issue_very_far_links…`. Under version 9, 15 to 17 of its 96 seeds are late, where it allows 12. That was not traced.
