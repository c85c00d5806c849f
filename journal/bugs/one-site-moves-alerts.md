# One site could raise or silence every fleet-wide alert

**Found by** a model tester, with `promtool`: one site of seven moved an alert in 13 of 17 cases.

**Cause.** The rules summed values, or took medians over series, and a site chooses its values and how many series it has. The median of slow updates left idle sites out.

**Fix.** Each rule first reduces an instance to one vote, and most compare the count with half of all instances. While fixing it we saw a further way: a site can export a series
named like a recorded one, such as `stillframe:margin`. The rules now read only recorded series that have no `instance`.

**Tests.** "one site raises no alert" and "one site silences no alert", in `deploy/alerts_test.yml`. An older case there had one site of four raise `StillframeUpdatesSlow`,
which is the bug. It now has two slow sites of three.

**Cost.** `StillframeUpdatesSlow` stays quiet in a fleet where at most half of the sites write.
