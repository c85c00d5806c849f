# Leads on guests and guards

Model testers left these untried. Each was run once, on real processes unless its row says otherwise.

| Lead | Result |
|---|---|
| Lying gateways starve a large scan | Real in the guest's core, with one liar, and [fixed](bugs/stale-views-starve-a-scan.md) |
| 1,024 guests and 1,024 clients pass the manual's limit on open files | [All shares now fit the limit](bugs/observer-uses-up-open-files.md), and a run with every share full holds |
| An away voter's entries are charged to the light sites' total | Real, and [fixed](bugs/sponsor-starves-light-sites.md) |
| Light sites keep entries for distant rounds in every pool | Real in the simulator, and [fixed](bugs/distant-entries-fill-the-pool.md) |
| A light site answers 429 from its old roster, and 504 after a lower limit | Both real, and fixed: [the gap](bugs/light-site-keeps-old-gap.md) and [the limit](bugs/lowered-limit-stalls-updates.md) |
| A guest dials only the voters of the last roster that its file proves | Real, and [fixed](bugs/guest-ignores-later-addresses.md) |
| A demoted voter's log says that its key is retired | Real, and [fixed](bugs/demoted-voter-is-called-retired.md) |
| A guest answers a salvage with 404, and not 403 | No bug. A guest can be salvaged, and gives 404 only while it holds no whole view |
| The margin stays high after public sites close their ports | [Real](bugs/margin-misses-closed-ports.md) |
| The margin counts a site that has equivocated as a relay | Real in the simulator, and [fixed](bugs/margin-counts-a-liar-as-relay.md) |
| A hidden voter that is off while all public ones are replaced needs a new file | [Real](bugs/hidden-voter-misses-moved-sites.md) |
| A stranger delays a node that catches up by visits | Real in the simulator, and [fixed](bugs/stranger-takes-visitors-turn.md) |
| A port scanner hides `cannot reach member` | Real, and [fixed](bugs/strangers-hide-a-dead-member.md) |
| An idle guest takes a replaced operator's key | Held: it refused the old key 2 s after the change, since gateways now tell guests at once |
| A borrowed pass has a writer's rank when connections are shed | A pass now [opens one request](bugs/pass-outlives-member.md), and a second use was refused. So a false site gets that rank for only a few connections |
| A voter whose updates all end too late often says that it is ready | Real, and [fixed](bugs/ready-while-timing-out.md#work-that-always-ends-too-late) where they take effect over 5 s apart |
