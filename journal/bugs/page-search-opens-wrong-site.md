# The page's search opened the wrong site

**Found by** a model tester, in Chromium. `de` and `no` found every site, `10.0.0.1` opened 10.0.0.199, and a reused address opened the retired slot.

**Cause.** Each word was matched as a substring of `slot node ADDRESS REGION`, and only a slot's number was ranked.

**Fix.** A query that is exactly a slot, address, host or region finds only those sites. Otherwise words are matched in the address and region. Retired sites come last and say so,
and the results and the panel show the region.

**Test.** `test_a_search_puts_an_exact_name_first`. **Cost:** none.
