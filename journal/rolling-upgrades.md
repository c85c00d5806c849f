# Upgrades with no outage

**The problem.** Up to 0.3.0, members had to speak the very same wire version, and a node converted its disk as it started. A model that tried a rolling upgrade as a new user stopped a fleet of 16 at the sixth site, and could not go back.
The only way was to switch all sites at one moment, which bets every site at once. Options with no figure were ruled out by argument, and not built.

| Question | Options | Choice |
|---|---|---|
| When voters change their rules | Each pair could agree on a version in its greeting. But a round needs one set of rules for all, and a site could not know when its disk may be converted | At a change of the roster. That is already a point that all agree on, and only a hand-over crosses it |
| Who decides that enough voters are ready | The choice among bids (H5) could be the vote. But then liars could close a roster for one that too few can enter | The operator, before signing |
| Whose word that takes | The table of `status --fleet` has it, but one lying node could make the operator stall the fleet. A signed round can be replayed | Each voter signs its versions with the operator's fresh challenge. It rides on the survey, so it took no new message |
| What a voter does that cannot follow | It could stay up and say so, but then it must answer peers under a roster that it may not enter. It could save the roster and then stop, but would then refuse to start even after the fleet had gone back | It saves nothing and stops. That makes it a site that was off, which the rules cover already |
| Light sites | They could be asked too, but there are thousands, and many are off | They ignore the version. Their own link has another |
| Shared settings | A typed edit for each would shut out an old light site with every new setting | Names and values as text. An unknown name is kept and ignored |
| How to test it | A Cargo feature would leave branches in the product for ever | A patch of about 25 lines, which CI applies to a copy. It costs a second build |

A `node.toml` from 0.3.0 may have a shared setting, and its roster cannot name one until the new release runs. So the file's value holds until then.

## Measured

`scripts/bench/upgrade`, on a machine with 32 cores that ran nothing else, with builds that had no link-time optimisation. There were 100 voters under the full load, two light sites and an observer.
They rolled in groups of 16 neighbours. One voter went back and was left running through the switch, one was off, and one light site kept the old program throughout. The figures leave out only nodes that were restarting.

| Three runs, in ms | | | |
|---|---|---|---|
| Voters' scans: p99, longest | 26, 169 | 21, 212 | 22, 281 |
| Voters' acknowledgments: p99, longest | 226, 556 | 188, 536 | 201, 549 |
| Light sites' longest acknowledgment | 483 | 765 | 552 |
| No update finished, at the switch | 360 | 370 | 270 |
| Operations that failed | 0 | 0 | 0 |

Every history passed. From 0.3.0, the same script switched 16 nodes at once on a busy machine, and no update finished for 0.9 s.

**A wrong guess.** The test first demanded that an old program leave a converted log byte for byte as it was. Opening a log trims its unused end, before the roster in it is read. The test now needs that log for a quorum.

**Not tried:** a real next release, a new disk format in the log's header, and a new version of the guests' link.
