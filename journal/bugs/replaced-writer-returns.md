# A replaced writer's step was saved after a disaster

**Found by** a model tester. The fleet restarted from a view that was older than two writers. After one scan and one update with no stamp, the replaced writer's step got 200.

**Cause.** A node took steps from every writer between the slot's first seq in its run and the present one. That rests on earlier runs having had lower writers,
which is false once a seq can go back. The restart set the first seq back, and the next update lifted the present one above all old writers.

| Option | Verdict |
|---|---|
| Refuse writers below the last restart's first round | It misses a node that served from a backup and then rejoined, and a whole cluster that was set back |
| **Take steps only from the writer that this process gave out last** | Chosen. It needs no reasoning about seqs |

An opening had the same fault, since it names a scanned seq: one from a scan of lost updates was taken. The node now measures the slot's first seq anew under each roster.

**Cost.** A step whose program never opened is refused. The docs never allowed one, but the audit and several tests sent them, and now open first.
An opening that is overtaken by both a change of the roster and an update must scan again.

**Tests.** `a_step_is_taken_only_from_a_writer_that_this_process_gave_out` and `an_opening_from_a_scan_of_lost_updates_is_refused`.
