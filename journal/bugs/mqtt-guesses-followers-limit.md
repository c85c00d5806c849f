# At a capped follower, the bridge left out topics that fit

**Found by** a model tester. The slot kept 23 topics where 27 fit, and errors called the rest too large.

**Cause.** The bridge read the limit from the refusal's message, by the words "light site". At a follower it found none, and guessed three quarters of the refused length.

**Fix.** The status has the limit, and the bridge reads no message. It guesses only behind a proxy that refuses less.

**Test.** `test_a_follower_is_filled_up_to_its_own_limit`.

**Cost.** At a node of 0.5.0, whose status has no limit, the bridge guesses at a light site too.
