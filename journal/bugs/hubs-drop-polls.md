# Hubs dropped guests' polls when the rounds were late

**Found by** a model's review of 0.5.0, and by 23 of [100,000 seeds](../hundred-thousand-seeds.md). A guest's scans stopped for a minute or more.

**Cause.** There were two ways to lose a poll, and no one was told of either.

1. A question has room for 96 guests, and a hub dropped the rest. Late rounds space questions up to 200 ms apart, and the guard against that counted only followers.
2. A hub with no room for a further question pushed out one that slow voters had yet to answer. With the least caps it keeps two, so nearly none lasted.

**Fix.** A hub asks a full question at once, from a budget that is within its ration at voters, and keeps the rest for the next. With no room it lets polls gather until it has some.
Guests' polls are gathered for no longer than a crowd needs to fill eight questions.

The review would have deleted the bound on gathering. We kept it, since hubs of 0.5.0 still drop what does not fit. And without it one of 600 voters got 24 questions' worth in a turn, so at the full budget polls waited for 2.9 s.

**Tests.** `hubs_that_are_short_of_time_serve_the_whole_budget_of_any_fleet`, `a_hub_with_no_room_keeps_polls_until_it_has_some`.

**Cost.** A lying voter can make each hub ask twice more for each of its turns, or 500 questions a second in each block if that is less. A hub keeps up to 1,536 polls from each member.
