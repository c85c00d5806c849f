# Nodes differed over the incumbent for a whole term

**Found by** `false_accusers_are_named_and_slow_no_one`, when [changes to polls](../quicker-polls.md) moved its timing. The median update took 34 ms for 21. None of 48 seeds had shown it before.

**Cause.** After one late cut, 12 nodes took one member for the incumbent, and 37 another. Both then made the same cut in each round, as they do when every entry has reached both. Each node credited the sealed cut to the cutter that it had vouched for, so none changed its mind.

**Fix.** A member that has offered the sealed cut first in four rounds on end is its author, whoever had the turn.

**Cost.** A liar that makes the incumbent's very cut sooner, four times running, now gets the turn. It can then spoil one round. Repeating the incumbent's cut is not enough unless its way is quicker.

**Test.** That one, which meets the case only by its timing. No test sets it up on purpose.
