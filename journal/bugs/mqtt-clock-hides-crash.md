# A clock that had gone back hid a broker's crash

**Found by** a model tester.

**How it showed.** After a power cut the clock resumed 40 s behind, and the bridge connected 45 s after the broker had started. "0 kW" went back to "500 kW", with no error.

**Cause.** The broker's start, by the present clock, was compared with a note's time, by the earlier one.

**Fix.** The notes say which boot they are from, and when that was by their clock. Within one boot that gives each step exactly. Across one, the broker must have started five minutes before it, and a boot that seems to precede the note settles nothing. At first a running bridge still dated its last connection by the old clock, so that time is converted too.

**Test.** `a_clock_that_has_gone_back_hides_no_crash`, `nor_does_one_that_goes_back_while_the_bridge_waits_for_its_broker`.

**Cost.** A repeated payload is doubted, with an error, if the broker had started in the five minutes before the bridge's machine did. A broker on another machine can still [hide a crash](mqtt-broker-crash.md), if that came earlier in a long power cut through which the bridge's clock stood still (`known_issue_a_clock_that_stands_still_in_a_long_power_cut_hides_a_crash`). Saving the broker's start at every connection might tell that. It has not been tried.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
