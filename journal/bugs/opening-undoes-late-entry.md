# An opening with `keep` undid a write that scans had shown

**Found by** a model tester. A node and its MQTT bridge rebooted while a write waited for a quorum. Scans then showed the offers 2, 3 and 2.

**Cause.** The bridge opens with the value that it has scanned. The dead process's entry landed after that scan, and `keep` spared only values of the new process.

**Fix.** A node with no value to keep first catches up and scans. If the slot has moved on, the opening gets 409 `writer_forgotten`, and its program scans again.

**Test.** `an_opening_keeps_an_earlier_processes_entry_that_landed_after_its_scan`.

## An entry that was held up for longer

On real processes, the network held a light site's entry through the next process's catching up, and it landed just before the opening's.

**Fix.** Before that scan, a light site saves a barrier, which is an entry in its annex that carries its claims on. Gateways and cutters drop every lower entry from then on. Only an opening that a first scan allows saves one: a model tester had a refused opening stop a running copy (`a_light_site_writes_nothing_for_an_opening_that_it_refuses`).

**Tests.** `opening_replaces_late_entry`, `a_barrier_changes_no_claims`. The first had waited for scans to show the late entry, which they now never do, so it waits until the gateway has it. It still fails without the fix.

**Cost.** One more entry and two polls for a process's first such opening. The entry counts as the first of its takeover, and so uses none of its rate.

## An opener that sees only scans cannot fix what is left

A cut that had the entry before the barrier landed stays live for two more rounds, and a lying cutter can make one later.
`under_wire_version_8_an_opening_replaces_an_entry_that_lands_after_its_barrier` shows the values 2, 3 and 2 with a light site's real kernel. It first asserts that the opener ends in the very state of a run in which the late entry is lost.

1. The opener cannot wait for the entry, since it may be lost. So it must at some time sign a value without having seen it.
2. No number of rounds outlasts the entry, even if voters refused to vouch for it after the barrier. It may have been sealed before, and a liar can keep that seal back and have it renewed (R9). Voters must renew and join any valid seal, since it may be in a lock (R5, R7).
3. So it can land between that signing and that value's own landing, and a scan can show it.
4. A join does not depend on order. In the other order the opener's value has been acknowledged, and must stay. So it wins in this order too.

An opening that wrote no value would only move step 1 to the program's first update. The late entry was never acknowledged, and scans stay linearizable.

A second reader found steps 2 to 4 sound, but step 1 holds only for an opener that sees nothing but scans. A sealed entry has a quorum of vouchers. So voters could durably refuse new vouches below the barrier, and tell the opener what they have vouched for.

## The sweep

**Fix (R25).** It needed no new message and no record. The take is already in every voter's synced snapshot, so it serves as the barrier: no voter vouches for a value below it. What is left is a seal that a liar made in time, and has renewed ever since.
So the opener waits until round t+5, when only a renewal can be live, and then polls with a nonce that names its round. A voter that has lately renewed such a value gives another tag, which does not count. Voters of 0.5.0 see an ordinary poll.

| Option | Outcome |
|---|---|
| Only refuse, and wait for the first seals to lapse | On paper. It stops slow voters, but not a liar that has the seal renewed just as each third round ends. `sweep-misses-a-renewal` is this option, and the trace catches it |
| Readers hide a value that lands after a barrier | On paper. A view with both does not say which came first, so readers would have to wait for the opener |
| A voter that has renewed refuses the barrier's cut | On paper. It needs no poll, but a liar could spoil correct cutters' cuts with its own slot. In a roll, a voter of 0.5.0 that insists on a plea and one that refuses it would stall the round for good |
| The tag covers the barrier's seq | On paper. Every voter that is a moment behind would spoil its hub's sum, and count as absent |
| **The nonce names a round, and only answers from that round on count** | **Chosen.** A tag is spoilt only where a late value was really renewed, or a voter has just started |

The first version was wrong: an objection to one nonce stands for good, and a light site has only one poll open, so it would never have scanned again. Polls now turn plain once their sweep is given up.
The second still waited out its timeout. With one voter of four down and another restarting just then, that one objected, and 9 of 16 openings got 504 where none had before. The server now begins a new sweep after 1 s, and after twice as long each time: `opening_waits_out_an_objection`. None of 16 then failed, and the slowest took 4.1 s, against 1.6 before the sweep.
A model tester found the same, with all scans at that site waiting too. So a scan comes between two sweeps, and a long outage does not lengthen the next. That also ends a stall that the tester showed in a roll: a voter of 0.5.0 that has missed the barrier's round states only its last vote, and counts once the next sweep has made another.

**Tests.** `crates/sim/tests/traces/sweeps.rs` has the lying cutter and the renewed seal on the real core, and the model check has a light site's part. Six weakenings break one step each.

**Cost.** A process's first opening with `keep` takes four more rounds, and at a voter one more entry and two polls. Other calls pay one lookup for each entry of a cut.
Counters at a voter, a follower and a light site were killed every second or two, among seven voters of which one was paused at random, on a crowded machine:

| Voters | Openings | Median at the three sites, in s | Longest | Scans that went back |
|---|---|---|---|---|
| Before | 72 | 0.85, 0.77, 0.86 | 1.6 | 0 |
| After | 62 | 1.35, 1.21, 1.32 | 2.0 | 0 |
| After, with three voters of 0.5.0 | 62 | 1.32, 1.17, 1.28 | 2.1 | 0 |
| After, with six | 60 | 1.36, 1.08, 1.20 | 1.9 | 0 |

That load does not show the bug, so it tests only that openings still end. While a quorum objects, the opener's scans wait with its opening.

## What is left

- Wire version 8 has no takes, and voters of 0.5.0 neither refuse nor object.
- A hand-over never lapses (R14). A liar can hold one back that has the late value, if the process died just as the roster changed.
- A voter may state a snapshot that it has not synced. After a blackout at that moment it could renew in an earlier round.
- A process that still runs when the next takes the slot can sign above that take, for up to two rounds.
