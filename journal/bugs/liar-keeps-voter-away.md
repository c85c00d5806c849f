# One liar kept a voter away

**Found by** a model tester.

**How it showed.** The lie `waylay` calls a voter, answers it first and sends no view. The voter stayed away on a mended link, and up to 81% of its calls timed out.

**Cause.** A caller was asked in every errand, however often it had failed.

**Fix.** Once a caller has failed to send a view, none is asked out of turn in that absence. Remembering only that one would let f liars take turns.

**Test.** `liars_that_call_it_and_send_no_view_do_not_keep_it_away`.

**Cost.** None.
