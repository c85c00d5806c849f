# Peers missed a voter's word that it was back

**Found by** a model tester.

**How it showed.** A voter came back while it was cut off. With f others dead, scans timed out at healthy sites for up to 25 s after its link was whole.

**Cause.** It said so three times in 3 s, and its peers called it only while a round was open. Scans open none.

**Fix.** A node whose polls find no quorum calls those that are away. One that has come back within the minute for which its old word holds says so again while its polls find none.

**Test.** `scans_finish_although_its_word_that_it_is_back_was_lost`.

**Cost.** A few small messages a second, only while there is no quorum.
