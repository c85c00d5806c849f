# A Rust watch of a total stayed silent if its calls were cancelled

**Found by** a model tester. Read in a `select!` loop while the fleet was quiet, it gave one total in 30 s, so a dead site went on counting. It promises one every 5 s, and to be safe to cancel.

**Cause.** The quiet time began anew with each call.

**Fix.** It counts from the last total or error.

**Test.** `a_clients_watch_of_a_total_that_is_cancelled_often_still_ends_a_silence`. It cost nothing.
