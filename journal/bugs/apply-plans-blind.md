# `apply` signed a plan with no knowledge of the dead

**Found by** the audit's run `manual`, in its first try.

**How it showed.** Two of seven voters were dead, and a blackout struck just as `apply --retire` asked who was alive. Its plan added a site before it retired the two. That step had no quorum, so every later run waited in vain.

**Cause.** A failed survey counted as one that found nobody dead, and a signed plan is never made again.

**Fix.** `apply` signs no retirement unless a quorum has answered the survey.

**Test.** `a_node_that_hears_no_quorum_does_not_have_the_others_retired_first`, and seed 1 of the audit's `manual`

**Cost.** None, since a node that hears no quorum takes no change anyway.

On 0.4.0, seed 0 of that run fails at the first `apply` after a site has moved to another port.
