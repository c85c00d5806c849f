# The bridge misjudged a broker that retained nothing any more

**Found by** a model tester.

**How it showed.** An offer that was cleared, made anew and cleared again in an outage stayed. And a broker's restart emptied a topic whose newest message it had never retained.

**Cause.** The bridge asked only whether it had lately seen an empty message.

**Fix.** It empties a topic if, when it last asked, the broker retained the newest message. Otherwise the newest stays, and an error names the topic.

**Test.** `a_second_clearing_is_not_taken_for_the_first` and `a_broker_that_loses_an_older_message_does_not_empty_the_topic`.

**Cost.** None.
