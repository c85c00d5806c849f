# The last changes before an outage were misjudged

**Found by** a model tester.

**How it showed.** A switch that changed twice within 5 s of a cut was not followed back. A clear just after a set was ignored. An unretained `fault` was emptied by a restart of the broker, and an alarm by any blip once its topic had been cleared.

**Cause.** A topic was surveyed only once in a tick, and counted as retained meanwhile. A survey that found nothing was ignored.

**Fix.** Up to four small messages of a topic in a tick are each surveyed at once. A topic is emptied only if its newest message is known to have been retained. An empty survey after a live clear counts.

**Test.** `a_switch_that_changed_twice_in_the_last_tick_is_followed_through_an_outage`, `no_outage_empties_a_message_that_may_not_have_been_retained`, `a_clearing_is_seen_just_after_a_device_has_cleared_and_set_its_topic`.

**Cost.** Up to five brief subscriptions for a topic in 5 s, where there were two. A busier topic that is cleared in an outage keeps its last message, and an error names it.
