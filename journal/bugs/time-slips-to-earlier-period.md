# A time inside a period was moved back in silence

**Found by** a model tester, with hours in a zone at +05:30.

**How it showed.** A bid for a day from local midnight was granted from half an hour earlier. A rival then got the day's last half hour, so two sites each counted on 600 of 1,000.

**Cause.** Every command rounded a time down to its period. That is right for reading one, and wrong wherever a span is claimed or given back. A limit for a range was rounded outwards, which is safe only for a lower one.

**Fix.** `bid`, `reserve` and `give-back` refuse such a time, and name the two nearest starts. So does `roster pool` at an end of a range, if the limit would rise in that period. `free` and `pools` still take any time.
`--calendar` also refuses months and years, which it took for 30.44 and 365.25 days.

**Cost.** A script that gave `reserve` any time in a period must give its start.

**Test.** `test_a_time_inside_a_period_is_refused_where_rounding_would_sell_too_much`.
