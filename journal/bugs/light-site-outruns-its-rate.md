# A light site that signs ahead writes a fifth faster than its rate

**Found by** `a_light_site_that_signs_ahead_is_kept_to_its_rate`, when wire version 9 became the default.

**How it showed.** The site got 61 values in 10 s, where its rate of five a second and its savings allow 60. We blamed version 9, and pinned the test to 8.

**Cause.** It has nothing to do with takes. Of 24 seeds, six pass 60 under version 8 and two under 9, and in 30 s the site gets up to 182 values where 160 are allowed.
Each voter has its own budget for the slot, and charged it only for entries that it let in itself. The site sends each gateway other entries, so the cutters in turn let in more than any one of them.

**Fix.** A voter also charges the slot for a certified entry that it has not paid for, when the site's next entry comes. The most in 10 s is now 47. A correct site has one entry out at a time, and pays once for each.

**Tests.** That test, under version 9, and `a_light_site_gains_nothing_from_cutters_that_let_in_different_entries`.
