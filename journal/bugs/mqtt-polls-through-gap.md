# The bridge polled all through a light site's gap

**Found by** a model tester. At a home with a gap of 48 s, two writes took 120 KB and 160 lines of errors, which is 3 GB a month.

**Cause.** The bridge repeated a refused write every 500 ms, and the node polled a quorum before each refusal, in case a later roster had cut the gap.

**Fix.** The status says when the site may write again, and the bridge sleeps until then, for a minute at most. For any other client, the node doubles the time between such polls in one gap. Two writes now take 3 KB.

**Tests.** `test_a_light_sites_gap_is_waited_out_and_is_no_fault` and `a_light_site_polls_for_few_of_the_updates_that_it_refuses_and_tells_its_limits`.

**Cost.** A site that is being refused can take up to a minute to notice that its gap was cut.
