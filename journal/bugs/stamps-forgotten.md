# A node forgot its stamps and fences when it restarted

**Found by** a model tester. Telemetry from before a sale was delayed until its node had restarted. It lowered the claim, and 1,200 of 1,000 kW were sold. Fences failed alike.

**Cause.** The highest stamp and fence were in memory, because "no connection outlives the process". A request does, if it has not reached the node yet.

**Fix.** The slot's seq survives every loss of a disk, and bounds both marks: an update is saved at a seq above its writer, and in a round above its fence. So a node refuses a
writer below the lowest seq that a fresh view of this run has shown, and a fence below that seq's round. Whatever a scan at the node shows is accepted.

That refuses the running writer too, with `writer_forgotten`. The agent then scans and opens again, unless the slot holds a later agent's report, which it tells by `opened_at`.

**Tests.** `a_restarted_node_refuses_what_its_last_process_may_have_overruled`, `test_a_total_never_falls_below_its_sales` and `test_only_the_latest_writer_goes_on_after_a_restart`.

**Cost.** A writer no longer outlasts a restart of its node, so a program with stamps must open again. The first fence or stamp of a run may wait for a scan, and so does every
refused stamp. A report grows by about 18 bytes.

**Dropped.** Marks on disk fail with an empty or an old disk, and cost a sync. Marks in the signed entry would be right, but change every format and proof. Letting a ticket
vouch for an old writer would have kept programs with stamps running: it shows that the request is not late, but not that its writer was never replaced. A paused agent
would have lowered its successor's claim.
