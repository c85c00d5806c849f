# A far light site that also published could not reserve in 5 s

**Found by** a model tester.

**How it showed.** With round trips of 200 ms and busy voters, 8 of 9 reservations with no rival got 504. They needed 5.4 s.

**Cause.** [The second entry of a grant](second-copy-erases-grant.md) waited behind an update, which the site signs as soon as the first is saved.

**Fix.** That update has the same claims, and was signed after a view showed them, which is all that C8 asks. The grant is told on its acknowledgment. The tester's reservations now take 4.2 s, though 1 of 11 still timed out.

**Test.** `an_update_serves_as_the_second_entry_if_it_was_signed_after_the_first_was_shown`.

**Cost.** None.
