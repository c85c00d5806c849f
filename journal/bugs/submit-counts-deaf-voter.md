# `submit` counted a voter that heard nothing

**Found by** a model tester, on real processes.

**How it showed.** One of four voters lost all inbound packets. `submit` took a new key for another, and the fleet stalled.

**Cause.** Any message counted as a sign of life.

**Fix.** A voter counts only once it has answered a survey that was sent during the call.

**Test.** `a_voter_that_answers_no_question_does_not_count_for_a_change`.

**Cost.** A message to each voter and back, for each change.
