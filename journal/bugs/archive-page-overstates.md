# The archive's page showed more than the archive knew

**Found by** a model tester, in Chromium.

**How it showed.** A plot ran on into the future, ended before an open gap, or gave a range for a span that was wholly in a gap. A paused archive stayed "Recording", with its old rows. Values were clipped to one line, the placeholders' own words were refused, and the slider showed no time.

**Cause.** The page took the last view for the present, and a view from before the span for a part of it. Its requests had no timeout, and none was tried again.

**Fix.** The present is the archive's `Date`. A view from before a gap in which the span begins is left out. Each request has 8 s, and one that may yet succeed is made again once the archive answers.

**Test.** `test_a_span_is_plotted_only_as_far_as_it_is_known`, `test_a_value_can_be_read_whole_on_a_phone` and `test_it_says_when_the_archive_does_not_answer_and_asks_again`.

**Cost.** One more request for each plot.
