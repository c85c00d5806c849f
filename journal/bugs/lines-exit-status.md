# `update --lines` said "no effect" after it had saved lines

**Found by** a model tester. One line of three was too long, and the command exited 1 with the third in the slot.

**Cause.** The exit status came from the worst error, with no regard to the other lines. A refused token and an unreadable input also hid an earlier unknown outcome.

**Fix.** The status is 3 if any line was saved or may be. A refused token ends the input, and the command waits for the lines that are on their way.

**Test.** `lines_are_published_in_order_and_a_bad_one_stops_nothing`, which had asserted status 1.

**Cost.** None.
