# Voters that had banned a cutter asked for the list of each of its sealed batches

**Found by** the scripted tests, when they moved to wire version 9. A model traced it.

**How it showed.** A third of 49 relays began to forge values, and correct voters asked for 22 to 48 lists in the first second. Under version 8 they asked for none.

**Cause.** Only a forger's subscribers ban it. When it then cut as a stand-in, the rest sealed its cut, but those few had not read it. So they knew the seal's batch only by its id.
Version 9 only has other rows, in which such a liar came to cut.

**Fix.** A banned member's cut is kept for the slots and seqs that it names. It gets no turn, and its name is used only if no other member has offered that cut.

That left 4 of 22 lists. A source had forged one bundle, and then sent a true one, whose sample took the place of the first's. Each bundle now keeps its sample.

**Failed attempt.** We first suspected forged differences, which convict no one. Checking a source's whole row after one forged sample left all 22 lists.

**Cost.** A batch that does not match costs one check for each bundle, and not for each source. The names share the cap that all cuts have.

**Test.** `a_third_of_the_relays_forging_is_found_out_with_no_lists` now runs under both versions.
