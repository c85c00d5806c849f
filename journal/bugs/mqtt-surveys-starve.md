# Busy topics kept later names from their survey

**Found by** a model tester.

**How it showed.** With 600 changing topics and 100 ms to the broker, a cleared offer stayed.

**Cause.** Surveys always began at the first name.

**Fix.** Names take turns.

**Test.** `busy_topics_do_not_keep_a_later_name_from_its_survey`.

**Cost.** None.
