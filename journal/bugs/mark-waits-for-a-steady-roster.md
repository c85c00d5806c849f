# A grant is not marked while the roster keeps changing

**Found by** a model tester, with the audit's **wide**.

**How it showed.** Two rows of a ledger stayed `undecided`, for one bid that a follower had granted 9 s before it crashed. The roster changed several times in between.

**Cause.** A site marks a grant in a write after its answer. Claims are signed only under the roster in which the site read them (C1). So a change voids that write, the next one only earns a fresh view, and the third has the mark. Another change begins this again, and a crash leaves the claim [undecided](undecided-claim-stays.md).
That run's record was gone, so this is the one cause that we could reproduce. Of 14 sites that bid during one change, all had their marks within 0.2 s of its end, in 20 tries. With 16 changes in a row, a follower's mark took up to 2.1 s and a light site's 5.3 s, and none was lost.
In **wide**, a write took up to 1.2 s, of which reading [every slot's claims](../archive.md#large-rosters) was a part.

**Fix.** The answer now [waits for the mark](../marking-first.md), so such changes delay the call and lose nothing. A voter or follower also sends the second write as soon as it sees the new roster, beside the first. Taking the first one's view for a fresh one would save that write, but the view may be from before another process's claims (H12).

**Tests.** `no_grant_is_answered_while_changes_of_the_roster_keep_its_mark_back`, `a_mark_that_a_new_roster_overtakes_is_saved_two_writes_later`.

**Cost.** A site reads the claims of each view while a write of its own claims is under way.
