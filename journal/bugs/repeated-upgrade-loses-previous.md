# A repeated upgrade overwrote the previous release

A model tester found it.

**How it showed.** The operator staged and armed one release twice, to catch sites that had missed it. At the others, `.previous` became the new release.

**Cause.** The switch always linked the present program to `.previous`.

**Fix.** It keeps an existing `.previous` if the staged program equals the present one. A first attempt made none at all in that case, which an existing test caught.

**Test.** `armed_sites_switch_at_the_time_and_a_cancelled_one_does_not`, in `tests/cluster/upgrades.rs`.

**Cost.** One comparison of two files at the switch.
