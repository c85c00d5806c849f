# A thin voter tried the rounds every hour

**Found by** a model that read the manual.

**How it showed.** Each hour a voter that was away came back, whatever it had measured. On a link that was still thin, its calls failed until it had left again.

**Cause.** The trial was the way back for a voter whose probe could not pass.

**Fix.** The hour now begins anew whenever the feed or [a train](../known-links.md) shows the link to be thin. So only a voter that learns nothing of its link tries.

**Test.** `it_never_tries_the_rounds_while_its_link_is_thin`.
