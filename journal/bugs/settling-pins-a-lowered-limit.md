# Settling pinned a lowered limit

**Found by** a model tester, in the fix for [settling](settling-moves-a-limit.md). A pool that was closed during `roster settle` stayed closed after it was opened again.

**Cause.** The change raises the limit to restate the timetable, which made the lowered limit a step of it.

**Fix.** That step ends at period 0. The search now compares whole timetables.

**Tests.** `no_doubt_frees_power_and_no_settling_moves_a_limit`.

**Cost.** None is known.
