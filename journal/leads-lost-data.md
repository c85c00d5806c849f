# What became of the leads on lost data after 0.4.0

Model testers listed these from reading.

| Lead | Result |
|---|---|
| Among four voters, a shard of many light entries is longer than any message, so it cannot be fetched after a blackout | Real for a shard that was coded in a test, and [fixed](bugs/shard-outgrows-a-message.md) |
| A salvage with a later roster's empty view makes `roster restart` call too late a round safe | Real, and [fixed](bugs/salvage-misleads-a-restart.md) |
| A hand-over that lacks values gains one in the joined file, which `begin` then refuses | Real, and [fixed](bugs/salvage-misleads-a-restart.md) |
| A hidden annex arrives with a hand-over or a salvage | A liar's salvage is refused, on real processes, and the claim still counts. A hand-over was not run, since no liar sends such a one. Both use the decoder and `Ballot::is_for`, which `no_other_view_passes_for_a_joined_one` tests |
| A used fence or an overtaken ticket at a woken original undoes its standby's update | Gone, in one run of each on real processes. They get 409 |
| The same while the standby still runs | Gone, in one run. The original exits, and the standby's value stays. So it does if the original was cut off and not frozen |
| An original that was cut off returns after its standby has stopped | Real in 0.4.0, where an update that had timed out replaced the standby's. Gone, in one run |
| A woken original says that it served an ended roster, though it answered nothing | True in both of the first runs. Its standby's entry is the same proof as an earlier life's, and the runbook names both causes |
| A running node misses that `data/` was deleted, or its log written over | Gone, in one run of each. No update was acknowledged |
| A voter whose folder is briefly read-only keeps an old `roster.toml` | Gone, in one run. It saves the file once it can |
| Convicted light sites count among the excused voters, and so slow every poll | They do count, by the code. But among 16 simulated voters with two paused, scan p99 was 1.7 ms with 30 convicted, and 1.8 with one. Nothing was changed |
