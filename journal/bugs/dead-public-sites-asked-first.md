# Values were sought at dead public sites before live hidden ones

**Found by** a model tester, with 40 real nodes in three regions, 13 of the 14 public ones killed. [An earlier fix](one-collector.md) mended another cause.

**How it showed.** Updates took up to 3.7 s with real nodes, and often missed the timeout on a busy machine. The simulator shows it only if each row has both kinds of member: 1.3 to 3.5 s for a round of operations.

**Cause.** Being hidden cost a peer 15 demerits, and being absent 2. So a node kept a dead public member as its source of a row's bundles, and then waited out every dead row mate before it asked a live one.

**Fix.** In a fleet with hidden members, one that is absent or down gets those 15 too (`Base::demerits`). The same rounds take 0.25 to 0.45 s.

**Test.** `values_are_taken_from_hidden_sites_before_dead_public_ones`.

**Cost.** A public member that only seems absent sends some values through a relay. Fleets with no hidden member are unchanged.

**With real nodes** it has been run only on a machine whose processors were nearly full. In three runs of four no operation failed from 5 s after the kill, and the longest took 1.6 to 1.9 s. In the fourth, 4 of 231 updates
failed, and the cause was not traced. Updates that began as the sites died took 5 s in the one run that timed them.

**Still open.** A model tester reran the script on the fix. In four timed runs, nearly every update under way at the kill failed, and service returned after 6 or 7 s. In one run of six, 19 of 297 later updates failed too.
Another tester saw the same among seven sites, with two of three public ones dead and 8% loss: in 1 episode of 21, against 7 of 21 in 0.2.0. [Two more causes](public-sites-die-together.md) have since been removed. `dead_public_sites_stall_updates` shows what is left in some runs.
