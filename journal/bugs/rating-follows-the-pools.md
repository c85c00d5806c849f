# A listed rating rose with the pool's

**Found by** a model tester, in plain use.

**How it showed.** In a pool with a rating of 10, a list gave two homes 10 and 12. After `roster pool --rating 600` the first was granted 600, and the second still 12.

**Cause.** To save bytes, a rating was signed only if it differed from the one in effect.

**Fix.** Each listed rating is signed as the site's own.

**Cost.** A list in which most sites have the pool's rating makes a larger change. Past the limit on a change, the refusal says to leave those cells empty.

**Test.** `a_listed_rating_outlasts_a_change_of_the_pools_own`.
