# Two slow liars in a row made a follower keep a third

**Found by** CI, when `f_lying_voters_and_a_fifth_of_the_followers_cost_a_few_moves_and_then_little` began to fail for the lie `lag`.

**How it showed.** Four seconds after the lies began, one follower of 20 still took its views from a liar. Its scans took up to 210 ms, where others' took 24. Of 32 seeds, only the test's own showed it.

**Cause.** The link gauge and the view that is kept across rosters were the first suspects, but the trace shows neither. The follower raced its upstream against two voters, which both lied too, and lost after 122 and 76 ms.
Two slow rivals in a row show that the link or the fleet is slow, so it then waited 210 ms or more for each view, and the liar needs 130. That held for 200 times 76 ms, or 15 s, though it rested on only two members.
The rule was there before. Which change made this seed meet it was not traced.

**Fix.** A standard that has just risen holds for 16 times its length. Each further member that is as slow doubles that, up to the same 200 (`guest/follower/standard.rs`). The standard for polls had the same rule, and has the same cure.
Asking for a third rival was not tried: it would delay every thin link's learning, and three liars would do the same.

**Cost.** A follower whose link or fleet is truly slow tries up to four more voters before the standard holds for as long as it did. That was not measured on real nodes.

**Tests.** The one above, unchanged, which fails without the fix. With the fix its case `lag` holds in 96 seeds. `a_rise_holds_briefly_until_further_members_bear_it_out` checks the rule.
