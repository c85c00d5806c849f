# A watch of a total ignored its interval

**Found by** a model tester. With an interval of 2 s, half of the totals came under 1 s apart, in the stream, the command and Python.

**Cause.** The interval ran from the start of the last call, which can wait seconds for a change.

**Fix.** All three count it from the last answer.

**Tests.** `a_watch_of_a_total_keeps_its_interval_after_a_slow_one`, `so_does_a_clients` and `test_a_watch_keeps_its_interval_after_a_slow_total`.

**Cost.** In a busy fleet, totals are one scan's time further apart.

**A regression.** A model tester found that an idle watch was then silent for its interval and 5 s more, since the wait for a change began after the interval. The node now counts that wait from its last line. A client cannot tell the node when to stop waiting, so 5 s after its last total it drops a call that would wait longer, and asks for one at once. With the default timeout and interval it never has to. Tests: `an_idle_watch_of_a_total_counts_its_interval_as_silence`, `so_does_an_idle_clients` and `test_an_idle_watch_counts_its_interval_as_silence`.
