# A guest took 12 s to find its next gateway

**Found by** a model tester. Guests could dial 3 of 64 voters, and one of those died.

**Cause.** A guest kept at most 32 dials open, replaced one at a time, and forgot who had answered.

**Fix.** Every other dial of a search goes to a voter that has answered before. While none answers, the search keeps doubling, up to 256 dials within about 4 s.

**Cost.** A guest that is cut off sends up to 256 dials before it slows to four a second.

**Test.** `a_guest_that_no_voter_answers_has_soon_dialled_a_hundred`, `a_search_begins_with_the_voters_that_have_answered_before`
