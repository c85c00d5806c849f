# A step of the archive's clock misdated views, or changed a final answer

**Found by** a model tester.

**How it showed.** After a step forward of 2.5 s, questions by time got values that were written up to 2.4 s later. After a step back in a gap, one question got two answers, and a pause of the node went unnoticed.

**Cause.** The wall clock measured delays and silences, so a small step passed for delay in the connection. How far a gap had been answered for followed the clock back, and was not saved.

**Fix.** All spans are on the clock that counts from boot, and a time becomes a date only as it is written or shown. Before a question about a time in an open gap is answered, that time is synced to the file `answered`, and no view gets an earlier date.
Saving how far each gap reaches was the first idea. A clock that was wrong for a moment would then have misdated later views although nobody had asked.

**Test.** `a_small_step_of_the_clock_dates_the_next_view_and_makes_no_gap`, `a_silence_is_noticed_after_the_clock_has_gone_back` and `an_answer_about_a_time_in_a_gap_outlasts_a_step_back_and_a_restart`.

**Cost.** A sync for each question about a later time in an open gap. If the disk fails that, the question gets 503.
