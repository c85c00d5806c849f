# Where the time goes

## The questions for the fleet

One machine cannot run 600 sites at the full rates, and has neither real links nor other tenants. So these take all 150 machines of the mixed fleet.

1. When do half, 90% and the last of the sites finish each phase of a round and of a scan, what are they doing until then, and why are the last ones last?
2. What gives way first under higher rates, random or larger values, and more sites?
3. Do bundles as datagrams, and thin voters that follow, hold for over 90 s on real links?
