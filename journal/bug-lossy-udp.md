# A line that lost most datagrams never fell back to TCP

**Found by** a model tester, with a line that passed ten datagrams a second, and with 60% lost at random.

**How it showed.** With one site of four down, two thirds of the updates failed at all three others, for good. With no UDP at all they took 0.1 s.

**Cause.** Messages went by TCP only while a path was silent, and any one answer ended that.

**Fix.** The recipient sees what is lost by the gaps in a session's nonces (`datagram/quality.rs`). It keeps a score that grows while over a fifth is lost, and then tells the sender. Both ends
send by TCP too, until the path has been sound for 30 s. A long gap counts as three losses, so one outage does not set it off. Such a path earns no extra dials, as a silent one does, because an
overloaded fleet loses datagrams everywhere.

**Test.** `a_path_that_loses_much_but_answers_takes_detours_at_both_ends_until_it_has_mended`. A path that loses a tenth still takes none. With real nodes the longest operation took 0.1 s
at 60%, and 0.2 s at 18%.

**Cost.** New flags in a datagram. Small messages travel twice on such a path. It takes about a dozen arrivals to notice, so an idle pair notices only once it is used.
