# A restart took the mark from a grant

**Found by** a model tester, in the change that [saves a mark before its answer](../marking-first.md).

**How it showed.** After two restarts, a give-back unsold a reservation's delivered past, and the ledger went from 600 kept to 600 given back. After one, an archive that had been off called answered grants `undecided`.
Under wire version 8 a light site could no longer sell what it had kept of a grant.

**Cause.** A new process wrote every grant as unsure, from the time when the saved stage gave leave to sell. A spare bit kept the mark, but only bids had one, and the ledger did not read it. The list of version 8 has no mark for a claim that was given back in part.

**Fix.** A grant stays marked, in both lists, and the spare bit is gone. Selling still needs leave, which no list has. Release 0.5.0 reads the mark as it always did.
What a list of version 8 had kept of a reservation may have been marked. So its past stays, and a light site may settle it, which takes room in each open period.

We weighed a flag for the whole list in the head's round. It cannot serve a list with both kinds of unsure claims, nor version 8, and an archive of 0.5.0 would not read it.

**Cost.** A ledger told a claim whose late give-back was hidden from a new one with its id by the stage. It now goes by whether the site may have forgotten any claim on that period, and marks the row `partial` either way. An archive of 0.5.0 counts such a claim twice, as it did when a value or a take hid the give-back.
Under version 8, a light site that gives back part of a claim which was never marked can settle the rest after a further restart.

**Tests.** Those of `crates/reserve/tests/search/restarts.rs`.

**Left.** A process of 0.5.0 still writes grants as unsure, and so does a new key.
