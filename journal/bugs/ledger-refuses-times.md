# `history ledger --from` refused a time

**Found by** a model tester.

**How it showed.** It said "invalid digit found in string", although the manual says that commands take a time wherever they take a period.

**Cause.** The archive did not tell its clients of calendars.

**Fix.** A ledger has `period_seconds`, and the command asks for that first.

**Test.** `a_ledger_takes_a_time_in_a_pool_with_a_calendar`.

**Cost.** One more request.
