# `roster restart` took a period that its own salvage disproved

**Found by** a model tester, on real processes.

**How it showed.** `--free-from 0` was given with a scan that listed a grant for period 2,000,000. Then 1,300 of 1,000 were granted.

**Cause.** The operator's word was never compared with the claims.

**Fix.** The command refuses a period at or before any claim that may have been granted. A liar's far claim cannot block a restart, since `roster settle` can name the period afterwards.

**Test.** `a_restart_frees_no_period_that_its_salvage_shows_on_sale`.

**Cost.** None. A period whose claims were all lost still rests on the operator's word.
