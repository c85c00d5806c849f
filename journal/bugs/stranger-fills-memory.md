# A stranger's one message filled a voter's memory

**Found by** a model tester, on 0.5.0. With a key that no roster lists, one unsigned change of 3.6 MB took a voter among 10,000 light sites from 37 to 370 MiB. Among 100,000 it took 2.4 GB.

**Cause.** A visitor's word had the members' cap on its length, which grows with the slots. And it was decoded whole before any signature was checked: an edit of 3 bytes takes 264 in memory.

**Fix.** A stranger's frame is kept only up to the length of one change. A longer one is dropped as it comes. Edits stay encoded until their signature has been checked, as [the budget](../decoding-budget.md) describes. The same message now leaves the voters at 44 MiB.

**Tried first.** Closing the connection at a long frame. But a member that dials under another roster may send long true messages before its word, and must still be answered.

**Tests.** `a_strangers_long_frames_are_not_kept_and_its_word_is_still_answered` and `only_a_change_that_the_operator_has_signed_is_decoded`.

**Cost.** A true change is parsed twice.
