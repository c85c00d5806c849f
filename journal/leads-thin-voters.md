# Leads on thin voters and liars

A model tester left these unrun.

| Lead | Outcome |
|---|---|
| Voters that are rightly away keep a starved one from leaving | It now takes more than f of them, which is 40 of 121. With 35 thin voters and one part-time among 121 simulated, all 35 left. The starved voter's own leaving was not shown, and the real case was not run again |
| Eight lying seats make a sponsor send 50 MB a second | Seats have [shared one budget](bugs/sponsor-starves-light-sites.md) since. Its test has one liar, and passes. Eight were not run |
| A liar's guesses use up a slot's four values ahead | Read, not run. The end of a scan hands over whatever the client lacks, with no such cap, so this can cost only the head start |
| A retired key's visits use up the checks of rosters' proofs | Not run with a retired key. [A stranger's visits](bugs/stranger-takes-visitors-turn.md) were, and that is fixed |
| No run had delayed packets, or clocks at different rates | `python3 -m audit one --nodes 7 --liars 2 --round-trip-ms 80 --seconds 40` held. Clocks differ only in the simulator, where they showed [a stall](bugs/fast-clock-is-drafted.md) |
