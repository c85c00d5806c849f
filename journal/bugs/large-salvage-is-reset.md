# A large salvage broke off on every try

**Found by** a model tester, in the fix that made a salvage give all that a disk holds. With a log of 60 MB, the node closed the connection each time.

**Cause.** The salvage's extra data went out as one chunk. Once that was made, it no longer counted as a view, and the connection held more unsent bytes than any may.

**Fix.** The start of an answer is cut into chunks like the rest.

**Test.** `a_long_preamble_goes_out_in_chunks`, `a_large_salvage_arrives_whole_though_a_scan_has_encoded_its_view`, and the tester's script: 0 of 5 salvages failed. **Cost:** none.
