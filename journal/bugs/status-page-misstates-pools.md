# The status page's figures for pools cannot be compared

**Found by** a model tester, in Chromium.

| How it showed | Cause |
|---|---|
| A day's bid of 400 read "Limit 1,000, Sold 38,400" | The limit is one period's, and the sales are those of all |
| With a range's limit of 50, the row had "Limit 1,000, Sold 100, 200%" | Only the pool's own limit is shown |
| 996 of 1,000 read as 100% | The share is rounded |
| An oversold or blocked pool left the page green | Pools are read only while their table is open |
| A calendar's periods were numbers, and a light site showed dashes with no reason | The row prints what it is given |
| "Mill L" found none of 132 sites in Mill Lane, and the whole name listed only 8 | A lone letter must be a whole word, and the list has 8 places |

**Fix.** `/v1/pools` gives the fullest period with its own sales and limit, and the table shows those in place of the sum. The share is 100% only for a period that is just full. The status warns of each oversold or blocked pool, from the figures that the metrics already keep.
Periods of a calendar are times, and a light site says why it has no figures. After another word, a letter matches the start of a word, and a button lists every match.

**Cost.** A node whose status is asked for adds up its pools at most once a second, and only if a claim has changed.

**Tests.** The last six in `tests/web/test_page_followers_and_pools.py`, `test_a_half_typed_name_is_found_and_every_match_can_be_listed` and `only_a_period_that_is_just_full_is_at_100_percent`.
