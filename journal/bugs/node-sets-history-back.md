# A lying node set its archive's history back

**Found by** a model tester.

**How it showed.** It sent true views again in one burst. The archive kept rounds 9, 11, 12, 9, 11 and 12, and had 850 claimed for 450.

**Cause.** A view's height was checked against what had last been published, which lags by a batch. A certificate that names no roster was taken too, which guests refuse.

**Fix.** It is checked against the last view that was taken, and again against the last that was kept as it is written. A certificate must name its roster. Where 0.5.0 has kept such views, the new index takes them for a set-back, and marks the periods.

**Test.** `true_views_that_come_again_in_one_burst_are_refused` and `a_certificate_that_names_no_roster_is_refused`.

**Cost.** None.
