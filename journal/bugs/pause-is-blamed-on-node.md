# A pause of the archive was blamed on its node

**Found by** a model tester.

**How it showed.** 9 of 10 pauses gave a gap with the cause `node`, not `slow`.

**Cause.** The recorder's timer came before the news that views were late, and a gap keeps its first cause.

**Fix.** A silence in which the recorder itself did not run for 1.5 s has the cause `slow`.

**Test.** `a_silence_is_the_nodes_only_if_the_recorder_was_awake`.

**Cost.** None.
