# A thin voter gave up a connection whose slow handshake had just ended

**Found by** `a_slow_handshake_is_not_begun_again_with_the_next_voter`, when changes to the core's timing turned its seed 2. The fault is older than they are.

**How it showed.** With handshakes of 2 s, a scan at a voter in follower mode took 13.8 s. In other seeds it took about 6 s, just within the test's limit of 7.

**Cause.** A tunnel that loses a message is opened once more to the same voter, in the stream, since that connection is up by then. But the follower dials further voters at the same moment. One of those accepted first, by datagram, and so the second try was closed as needless. The newcomer needed a handshake of its own, and met the same end.

**Fix.** Until a second try is accepted, and for at most 500 ms, the session asks no voter that has not had one (`follower_mode/session.rs`).

| That scan, in 24 seeds | Median | Longest | Over 7 s |
|---|---|---|---|
| Before | 6.0 s | 13.8 s | 3 |
| After | 2.4 s | 3.5 s | 0 |

**Cost.** A voter that loses a message and then falls silent delays the search by 500 ms, once in a session. It was not measured on real links.

**Test.** The one above, unchanged.
