# A change counted on a voter whose word that it cannot follow was lost

**Found by** the model that wrote [the rule](../failing-closed.md#a-voter-with-nowhere-lasting-to-write), by reading.

**How it would show.** Over f voters have nowhere lasting to write. A change goes ahead all the same, and updates stop until they are given the file.

**Cause.** Such a voter says so in a message ahead of its answer to the survey. If only the answer came, the voter passed for one that can follow.

**Fix.** The answer repeats the survey's time in microseconds, whose lowest bit now says that such a message went ahead. Without that message the answer is dropped, and the voter is asked again. To 0.5.0 the round trip only looks a microsecond off.

**Test.** `the_answer_of_a_confined_voter_counts_only_with_the_word_that_says_so`. No test loses the message between real processes.

**Left.** Both ends need this release. A node of 0.4.1 knows of neither message, and no other node sees the change before it is taken.
