# The bridge exited if it started before the clock was set

**Found by** a model tester.

**How it showed.** It ended with advice on `--broker-ca-file`, while the broker's certificate was not yet valid.

**Cause.** Every fault of TLS at the first connection counted as a wrong setting.

**Fix.** A certificate's dates are tried again.

**Test.** `a_certificate_that_is_not_yet_valid_is_tried_again`.

**Cost.** None.
