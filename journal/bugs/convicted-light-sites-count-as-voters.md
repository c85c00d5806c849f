# Convicted light sites counted as missing voters

**Found by** a model that read the code, and then in the simulator.

**How it showed.** Once ten light sites beside 16 voters had equivocated, every poll asked for every straggler's answer. No answer was wrong.

**Cause.** Scanners subtract the members that they do not wait for from the number of voters, and those included every convicted owner.

**Fix.** Only voters are listed. **Test.** `convicted_light_sites_are_not_counted_as_missing_voters`. **Cost.** None.
