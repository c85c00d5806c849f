# A follower kept two voters that dropped its entries

**Found by** one of [100,000 seeds](../hundred-thousand-seeds.md). Both voters answered its polls, no other site wrote, and its update had not finished after a minute.

**Cause.** With no new view, no entry counted as passed over. Each late repeat struck the gateway out, but the answer to the repeat's poll took a strike back.

**Fix.** From the fourth repeat on, an entry that a fresh view still lacks counts as passed over for good, which no poll makes up for.
At first we did not ask for the fresh view. That would have a follower on a thin link leave correct voters while its views are on their way.

**Test.** `a_follower_leaves_two_voters_that_drop_its_entries`.

**Cost.** While the rounds stand still and polls are answered, a follower that writes changes its gateway every two seconds.
