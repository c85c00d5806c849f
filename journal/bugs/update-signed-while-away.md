# An update that was signed while away never ended

**Found by** a model tester. A voter was away when its link failed for 22 s. An update from that time had no answer 45 s after the voter was back.

**Cause.** The lifeline kept the only copy of the entry, and dropped it on coming back. The publisher knew only its own, older entry, so it neither signed again nor repeated the right one.

**Fix.** Both sign through `Base`, which holds the one entry in flight.

**Test.** `an_entry_that_was_lost_while_it_was_away_is_sent_again_once_it_is_back`.

**Cost.** None is known.
