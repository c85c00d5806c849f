# An old message that the first survey lost replaced a later one

**Found by** a model tester, from the code. It was repeated only in the model of a broker.

**How it showed.** The broker dropped a retained `idle` from its full queue. Much later an unretained `fault` came, and the topic went back to `idle`, with no error.

**Cause.** After one backlog, any unknown retained payload counted as news for the rest of the connection.

**Fix.** A survey that meets no backlog shows that the earlier ones have ended. They then hide nothing that follows a later live message.

**Test.** `an_old_message_that_the_first_survey_lost_does_not_replace_a_later_one`.

**Cost.** None.

**Left.** If the live message comes during the backlog, the dropped one still replaces it (`known_issue_a_dropped_message_replaces_a_later_one_of_the_same_backlog`). The bridge gets the same packets as when the dropped one was the later, so it cannot tell the two apart. Of 40,000 seeds of the model, one shows this (25,418). Five more doubt a clearing needlessly, with an error (the first is 2,960). Those have not been traced.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
