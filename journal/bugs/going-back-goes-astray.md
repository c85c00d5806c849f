# Going back went too far, or forward

**Found by** a model tester, on real processes.

**How it showed.** At a site that had not switched, the manual's line installed 0.3.0, which cannot read the log. Run twice at another, it restored the release that was being taken back.

**Cause.** `stillframe.previous` was whatever the site had run before its last switch, also if that was a way back.

**Fix.** `stage` makes the present program the way back, going back leaves it alone, and 0.3.0 or earlier is refused.

A second tester went back by staging the old archive's program, after which the manual's line went forward. Now a release that is earlier than the present one becomes the way back itself.
At a site that `stage` never reached, the line led one release further back, since nothing there knows of the upgrade. So the manual's line now names the release, and `stage` takes whichever of the two programs is that one.

**Test.** `going_back_ends_at_one_release_however_far_a_site_has_come`.

**Cost.** Staging a release drops the copy of the one before the present.
