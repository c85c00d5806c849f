# A restarted bridge undid its last write

**Found by** a model tester.

**How it showed.** It restarted while the fleet had no quorum. Scans showed `0 kW`, and then the earlier `500 kW`.

**Cause.** It built on a plain scan, which ended before the earlier run's write landed.

**Fix.** It opens the slot with `keep=true`, and scans again.

**Test.** `test_a_restart_does_not_undo_a_write_that_is_on_its_way`.

**Cost.** Two more writes at each start, which take two gaps at a light site.
