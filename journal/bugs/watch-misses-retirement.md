# A watch missed a retirement

**Found by** a model tester, on real processes.

**How it showed.** A slot was retired while no update was under way. Scans listed it, and a watch sent only heartbeats.

**Cause.** A watch sent a view only if its slots or marks had changed.

**Fix.** It also sends one when the view is of another roster, which is what `retired` follows from.

**Test.** `a_watch_shows_a_retirement_and_ends_at_the_retired_node`.

**Cost.** One more view to each watcher at each change of the roster.
