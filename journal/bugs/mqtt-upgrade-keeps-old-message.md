# After an upgrade, the bridge ignored a message that had changed meanwhile

**Found by** a model tester.

**How it showed.** A retained offer went from 500 kW to 0 while the bridge was restarted from 0.4.0. The slot kept 500, with an error.

**Cause.** 0.4.0 kept no diary and marked no message as retained, so each passed for one that lies over an older retained message.

**Fix.** A value from 0.4.0 lacks the space that now follows a connected one. Any retained message replaces its messages, as it did in 0.4.0.

**Test.** `a_value_from_before_the_marks_follows_the_broker_and_is_not_emptied`.

**Cost.** At that one start, an unretained message goes back to an older retained one, as at every start of 0.4.0. A topic that is cleared during the upgrade stays, with an error, since it may never have been retained. So does a changed one, if 0.4.0 was not connected when it stopped.
