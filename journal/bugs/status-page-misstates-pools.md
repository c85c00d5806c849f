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

**Fix.** None: these are open.

**Tests.** The last seven in `tests/web/test_page_known_issues.py`. None covers a blocked pool, or the list's length.
