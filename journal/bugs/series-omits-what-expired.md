# A series left out time that was not kept, and exited with 0

**Found by** a model tester.

**How it showed.** An export lacked 58 of its 61 s, since segments expired ahead of its reader. A span before the first view was empty. Behind a proxy that speaks HTTP/1.0, an aborted export looked whole.

**Cause.** Each step took the next view that was left. Only a scan knew the gap `not_kept`. Only the transport marks the end of an export.

**Fix.** Each step asks whether the time that it has reached is still kept, and adds a row if not. A time in the future gets `not_yet`, as the manual said. An export over HTTP/1.0 is refused. A closing row would have broken readers of CSV.

**Test.** `a_series_has_a_row_for_the_time_before_the_first_view_and_refuses_the_future`, `an_export_has_a_row_for_what_expires_ahead_of_it` and `no_export_goes_over_a_connection_that_could_not_show_its_failure`.

**Cost.** One more look into the index for each row.
