# Light sites filled the pool with entries for distant rounds

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** 9,400 simulated light sites each signed 12 entries of 256 bytes for a far round. A voter held 73 MiB, which no round would free.

**Cause.** Once the pool was full, each slot's place shrank to a share that was reckoned by the voters alone. Small entries also counted only for their values.

**Fix.** An entry counts for at least 512 bytes, and in a full pool a light site's place grows to only two entries. The voter holds 37 MiB.

**Test.** `light_sites_entries_for_distant_rounds_have_a_cap_in_bytes` fails without the fix.

**Cost.** None was measured. The pool can still hold two of each light site's largest values besides its 16 MiB.
