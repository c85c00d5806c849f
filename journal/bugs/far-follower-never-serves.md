# A follower at round trips of 2.7 s never served

**Found by** a model tester.

**Cause.** A guest replaces a dial that has been silent for 4 s, and TCP and TLS take two round trips. A light site counted those 4 s again once TCP had connected, but only since it paces its dials. A follower does not, so it closed every handshake.

**Fix.** Every guest counts them again. For a follower such a dial still counts as lost, so voters that hang do not slow its search.

**Test.** `very_far_follower_never_serves`. It got no answer in 135 s, and now takes 50 with its set-up.

**Cost.** A follower dials a voter that hangs again one round trip later.
