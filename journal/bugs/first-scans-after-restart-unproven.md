# The first scans after a restart failed `verify`

**Found by** a model tester, whose clients scanned with `proof=true` while a restarted fleet came up. Up to 14 of 48 answers had no signers.

**Cause.** A restart's view counts as certified with no votes, and was fresh as soon as a quorum had mustered.

**Fix.** Under any roster but the first, a scan returns only a view from after that roster's first round, which a quorum has signed.

**Test.** `no_scan_returns_a_view_that_only_the_operator_has_signed`.

**Cost.** Those scans wait for the first round, which the nodes ask for anyway.

Scans under a later roster now wait for a certified round, and that hid a broken muster from the one search that had noticed it. `a_member_that_has_mustered_states_the_highest_vote_that_it_heard_of` checks that rule directly.
