# A far light site that also published could not reserve in 5 s

**Found by** a model tester.

**How it showed.** With round trips of 200 ms and busy voters, 8 of 9 reservations with no rival got 504. They needed 5.4 s.

**Cause.** [The second entry of a grant](second-copy-erases-grant.md) waited behind an update, which the site signs as soon as the first is saved.

**Fix.** That update has the same claims, and was signed after a view showed them, which is all that C8 asks. The grant is told on its acknowledgment. The tester's reservations now take 4.2 s, though 1 of 11 still timed out.

That rule and its test went when [every grant came to wait for its mark](../marking-first.md), which no update can carry. A value that is signed before the mark is asked for still delays it.

**Cost.** None.
