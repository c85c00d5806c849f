# `submit` never learnt that a change was in force

**Found by** a model tester, on real processes.

**How it showed.** A pair's public site was retired by way of itself. The hidden one served, but `submit` and `apply` kept saying "not in force yet".

**Cause.** A retired node learns of the new roster's first certificate by calling a site that stays, and could call none.

**Fix.** Such a node refuses the change, with no effect, and says to submit it at the site that stays.

**Test.** `submit_at_leaving_site_never_ends`.

**Cost.** The operator needs that site's client port.
