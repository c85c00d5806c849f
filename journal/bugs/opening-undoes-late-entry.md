# An opening with `keep` undid a write that scans had shown

**Found by** a model tester. A node and its MQTT bridge rebooted while a write waited for a quorum. Scans then showed the offers 2, 3 and 2.

**Cause.** The bridge opens with the value that it has scanned. The dead process's entry landed after that scan, and `keep` spared only values of the new process.

**Fix.** A node with no value to keep first catches up and scans. If the slot has moved on, the opening gets 409 `writer_forgotten`, and its program scans again.

**Test.** `an_opening_keeps_an_earlier_processes_entry_that_landed_after_its_scan`.

**Left.** An entry that is held up through the rounds of catching up can still land just before the opening's. It was never acknowledged. `opening_replaces_late_entry` shows that on real processes, and is expected to fail.

An opening must raise the slot's seq, which names its writer, so it must write a value. The late entry can land after any last look, and no later view shows that it did. These were weighed, and not built:

| Option | Why not |
|---|---|
| Opening in the annex, with no value | Scans would show the next program the same seq, so two would get one writer |
| An entry in the annex before the scan | Gateways would drop the late entry, but a cut that has it already stays live |
| Entries that lapse after a few rounds | A site whose entries take longer could never write |
