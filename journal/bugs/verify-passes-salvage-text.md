# `verify` passed a file with any text in `proof.beyond`

**Found by** a model tester, in the code. A saved scan with that key added was "Verified".

**Cause.** The key was allowed for salvages, and only `roster restart` looked at it.

**Fix.** `verify` refuses a file that has it, and names `roster restart --dry-run`.

**Test.** `only_a_view_that_a_quorum_of_this_roster_signed_is_verified`.

**Cost.** A salvage that holds more than one view no longer passes `verify`.

**Dropped.** Checking it as a restart does: its shards have no signatures, so they could still hold anything.
