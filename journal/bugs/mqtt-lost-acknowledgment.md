# A topic went back after a lost acknowledgment

**Found by** a model tester.

**How it showed.** Scans showed `500 kW`, `0 kW` and, once a message did not fit, `500 kW` again.

**Cause.** A write with an unknown outcome was taken to have failed.

**Fix.** Each write builds on the last that may have been saved.

**Test.** `a_topic_does_not_go_back_from_a_write_that_may_have_been_saved`.

**Cost.** None.
