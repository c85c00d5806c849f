# A new wire version left the only public site behind

**Found by** a model tester, on real processes.

**How it showed.** Six of seven sites could only dial out. `roster version 9 --leave-behind 1` stopped the seventh, and with it the fleet.

**Cause.** The check counted the voters that would stop, and did not ask which they were.

**Fix.** The node that takes the change asks the voters itself. It leaves a running public site behind only if over f others speak the version.

**Test.** `a_version_leaves_behind_neither_over_f_voters_nor_a_relay_that_is_needed`.

**Cost.** A second survey for each switch.
