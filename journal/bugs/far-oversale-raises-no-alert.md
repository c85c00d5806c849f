# An oversale far ahead raised no alert

**Found by** a model tester, with five-minute periods that were on sale for a week.

**How it showed.** `submit` named 12 oversold periods in five days' time. `pools` and `stillframe_pool_oversold_periods` said 0.

**Cause.** A pool's use was added up period by period, and so was cut off after 1,024.

**Fix.** It is added up over runs of periods that count alike. A run begins where a claim, a dropped span or a doubt begins or ends, so the work follows the lists, and not the calendar.

**Cost.** None that we measured.

**Test.** `a_pools_use_covers_all_that_is_on_sale`, with four billion periods on sale.
