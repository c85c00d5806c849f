# What became of the leads about upkeep, host lists and rosters

Model testers left these untried. Another ran them on real processes, but for those with a file of their own.

| Lead | Result |
|---|---|
| A second `apply` waits only for the last step's sites | Real, and fixed: the notes in `operator.signed` show where the plan began. `a_second_run_of_apply_still_waits_for_the_sites_of_the_first_step` |
| The margin counts a public site that has equivocated as a relay | Real, and fixed. `a_public_site_that_has_equivocated_counts_as_no_relay` |
| `roster operator --new-key` takes a light site's secret key | Real, and fixed: only voters' keys were looked up. `a_guests_key_does_not_become_the_operators` |
| `roster admit --light` gives each key a pool's whole rating, and does not say so | Real. The plan now says so (`admitting_a_light_site_says_how_much_of_a_pool_it_gets`). The rating stays, since a pool's default is for every site |
| A heading of `# host,port` turns ports into regions | Refused already. With no heading at all it was real, and is now refused. `ports_under_no_heading_become_no_regions` |
| `Err:502` in a host list becomes a host and a port | Refused already. `err:502` and `Fehler:502` pass, but no spreadsheet is known to write those |
| An accent that is composed in one row and decomposed in another makes two regions | Real, and [fixed](bugs/accents-make-two-regions.md) |
| A joining site reads `node.toml` only once it has been added | Real, and fixed: it checks the file before it waits. `a_site_with_bad_settings_does_not_begin_to_wait` |
| `roster salvage` at an observer says that it holds no view | Real. A guest keeps no salvage, and now says to ask a voter. Its `scan --proof` will do for a restart |
| A site that has waited 14 minutes misses the 20 s for joining, if f voters are down | Held: all started within 10 s |
| An idle guest takes a replaced operator's key as a pass | Held: refused within a second |
| A borrowed pass has a writer's rank, and may displace a site's own program | None was let in. The one connection that uses a pass has that rank. No shedding was provoked |
| `roster restart` counts annexes as slots | Fixed already: it says 6 |
| Upgrades were not tried behind NAT | Held, among ten sites under load |
| A void slot was not tried across the switch from 0.3.0 | Held |
| A stranger's false proofs may delay a node that catches up by visits | Real in the simulator, and [fixed](bugs/stranger-takes-visitors-turn.md). No program of the project sends such proofs, so it was not run on real processes |
| A node with its own `poll_block` never gets ready | [Fixed](bugs/own-poll-block-never-ready.md) |
| A second `apply` with a later `--free-from` keeps the earlier period | [Fixed](bugs/second-apply-keeps-early-period.md) |
| A dead battery behind a bridge seems live | [Fixed](bugs/dead-battery-seems-live.md) |
| A port scanner hides `cannot reach member` | [Fixed](bugs/strangers-hide-a-dead-member.md) |
| After `roster operator`, a repeated `submit` blames the read token | [Fixed](bugs/repeated-submit-blames-the-token.md) |
| A site that switched early, and went back to 0.3.0, later counts as a copy | [Fixed](bugs/early-switch-stalls-upgrade.md) |
| The margin stays high after public sites close their ports | [Fixed](bugs/margin-misses-closed-ports.md) where any site is hidden |
| A hidden voter that is off while all public ones move needs a new file | [Open](bugs/hidden-voter-misses-moved-sites.md) |
| Mosquitto's `acl_file` grants a forbidden filter, and sends nothing | [Fixed](bugs/mqtt-forbidden-filter.md). The note was seen with a real broker |
| An old `HOST-PORT.key` hides a new `HOST.key` | Real, and [fixed](bugs/key-file-hides-another.md) |
