# After a reboot the slot kept `on`, though the broker retained `off`

**Found by** a model tester.

**How it showed.** The old process's write of `on` landed during the new one's opening.

**Cause.** Retained messages were judged against the value from before the opening.

**Fix.** The session is told what the opening found, and looks again at each topic that differs. An earlier payload or a clear waits until then.

**Test.** `a_write_that_lands_during_the_opening_is_judged_like_any_other`.

**Cost.** None.
