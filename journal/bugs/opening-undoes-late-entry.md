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
`known_issue_an_opening_replaces_an_entry_that_lands_after_its_barrier` shows the values 2, 3 and 2 with a light site's real kernel. It first asserts that the opener ends in the very state of a run in which the late entry is lost.

1. The opener cannot wait for the entry, since it may be lost. So it must at some time sign a value without having seen it.
2. No number of rounds outlasts the entry, even if voters refused to vouch for it after the barrier. It may have been sealed before, and a liar can keep that seal back and have it renewed (R9). Voters must renew and join any valid seal, since it may be in a lock (R5, R7).
3. So it can land between that signing and that value's own landing, and a scan can show it.
4. A join does not depend on order. In the other order the opener's value has been acknowledged, and must stay. So it wins in this order too.

An opening that wrote no value would only move step 1 to the program's first update. The late entry was never acknowledged, and scans stay linearizable.

A second reader found steps 2 to 4 sound, but step 1 holds only for an opener that sees nothing but scans. A sealed entry has a quorum of vouchers. So voters could durably refuse new vouches below the barrier, and tell the opener what they have vouched for. That needs new messages and records, and has not been tried.
