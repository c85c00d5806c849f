# The read-only token could block `roster version`

**Found by** a model tester, on real processes.

**How it showed.** A reader kept 600 requests for `/v1/fleet?challenge=` open, and healthy voters seemed to give no signed answer.

**Cause.** A node kept one wanted challenge, and the last request won.

**Fix.** While a change is checked, or a client that may write waits for signatures, other requests send no survey. They still see its answers.

**Test.** `a_readers_challenge_does_not_displace_the_operators`.

**Cost.** A reader's own challenge may go unanswered meanwhile. Rights are those of the connection, so a proxy that shares one among tokens shares the precedence.
