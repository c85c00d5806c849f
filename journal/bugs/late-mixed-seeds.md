# A few mixed seeds are late after the healing (open)

**Found by** [the mixed seeds](../mixed-seeds.md). Of 0 to 1,249, five had a call that took 5.1 to 8.2 s, counted from 5 s after the healing. None failed in another way.

| Seed | How it showed | Cause |
|---|---|---|
| 735 | No round for 6 s after the last needed voter was back | It had missed the cut while it was away. Collectors remind no one in a fleet of up to 12, and slow members had made the steps long |
| 1086 | No round for 13 s, among four | A hidden voter went away after a long outage. It and another hidden one then sent to each other directly for 9 s, which their NATs drop. We think that going away had forgotten their relay |
| 672 | No round for 8 s | A needed voter came back, and left again. Not traced |
| 1019, 1238 | 5.1 and 5.3 s | Not traced |

**Test.** `known_issue_a_slow_voter_among_a_few_waits_long_for_a_missed_cut` has the first.

**Tried.** Reminders among a few too, once a step is longer than `RETRY_GAP_MAX`, made seed 735 pass. No other test was run with that, so it is not in.
