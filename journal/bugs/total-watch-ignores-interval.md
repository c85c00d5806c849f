# A watch of a total ignored its interval

**Found by** a model tester. With an interval of 2 s, half of the totals came under 1 s apart, in the stream, the command and Python.

**Cause.** The interval ran from the start of the last call, which can wait seconds for a change.

**Fix.** All three count it from the last answer.

**Tests.** `a_watch_of_a_total_keeps_its_interval_after_a_slow_one`, `so_does_a_clients` and `test_a_watch_keeps_its_interval_after_a_slow_total`.

**Cost.** In a busy fleet, totals are one scan's time further apart.
