# A TLS handshake that hung blocked the Rust client

**Found by** a model tester.

**How it showed.** `update --lines --timeout-ms 120000` saved nothing in 60 s.

**Cause.** Every call waited for the first one's handshake, which only that call's deadline ended.

**Fix.** A handshake gets as long as a ping, and is then begun again.

**Test.** `a_handshake_that_hangs_is_begun_again`.

**Cost.** At first the earlier handshake was dropped, which [lost its place at a busy node](crowd-shuts-out-a-patient-client.md).
