# An owner of large values missed many rounds, and that is still open

**Found by** a model, with the simulator's seed 686513, the one that failed of 100,000. Among eight members with two down, 64 KiB values and round trips of 115 ms, an update took 5.6 s, although a quorum had been in touch for 7 s.

**What the trace shows.** Rounds go on, at two or three a second. The owner signs a new entry in most of them and pleads, but rounds 21 to 29 take none of its entries. Other owners are left out for as long in turn.

**The cause was not traced, and no fix was tried.** The seed has the least caps, and relays its values since `flat_voters_max` is 3. It passes with the usual caps, with the default of that setting, or with values of 2 KB.
Each of those changes the whole run, so none of them is shown to be needed.

**Test.** `known_issue_an_owner_of_large_values_misses_many_rounds` is expected to fail.
