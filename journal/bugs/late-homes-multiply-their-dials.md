# Late homes multiply their dials and polls, and so stay late

**Found by** a model tester, with 5,600 homes and seven voters on real processes.

**How it showed.** All voters were down for 3 s, and could have seated every home in 8. In six runs the homes' calls failed for over 20 s, and in three of those they never returned.
After 30 s, 800 scans a second still made 2,200 dials and 2,500 asks. A crowd stayed down only while processors were short.

**Cause.** A home hedges after 350 ms. Each hedge dials one more voter for each unanswered dial, closes any link that has been silent for 4 s, and repeats the ask on every link. A gateway polls again for each.

**Fix.** None: this is open. The tester's trials brought the homes back in 24 s with three links kept, in 22 with later hedges, and in 8 with both and no repeats. Later hedges also slow the way around a lying gateway, and no trial met liars or the test suite.

**Test.** `known_issue_late_homes_multiply_their_dials` counts 1,073 dials and 51 timeouts for 280 homes after a restart. The simulator's gateways have free processors, so there the storm ends after about 10 s.
