# An archive with no room for its new index said that it had kept nothing

**Found by** a model tester.

**How it showed.** After an upgrade on a full disk, an export was empty, a kept round was `not_kept`, and whole segments were called damaged.

**Cause.** Only an index that had been found garbled counted as unfilled, and only until the process ended. The check of the segments and the metrics never asked.

**Fix.** The commit that makes the tables notes in them that they are unfilled, and the writer takes that out once it has read every segment. Until then each question gets 503 or 504, and no segment is judged.

**Test.** `an_index_that_is_not_filled_yet_gives_no_answer_and_finds_no_damage`.

**Cost.** An archive that is upgraded on a full disk answers nothing until it has room, where 0.5.0 went on answering.
