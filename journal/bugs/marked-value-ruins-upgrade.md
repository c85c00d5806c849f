# One value from 0.3.0 ruined every log at the upgrade

**Found by** a model tester.

**How it showed.** A client wrote a value that ends like a tail of claims. After the switch no log added up, and 0.3.0 could no longer read them.

**Cause.** Release 0.4.0 gave such bytes another digest, and converted each log without keeping it.

**Fix.** Such a value is wrapped where it is read from a log, a shard or a proof, in a form that every release has refused, and so keeps its digest. No new entry may be wrapped. A conversion keeps `data/log.before-upgrade`. That copy is the only remedy for a value whose plain hash was searched to begin with the six bytes that mark claims.

**What is left.** A fleet that holds such a value cannot go back to 0.4.0, which gives no bytes that digest.

**Test.** `old_values_that_end_like_claims_keep_their_bytes_and_their_proof`.

**Cost.** 8 KiB for each such value, a second hash of bodies with claims at a start, and one copy of the old log.
