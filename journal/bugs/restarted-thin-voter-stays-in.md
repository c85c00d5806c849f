# A voter that restarted on a thin link never served

**Found by** [the audit](../audit-of-0.4.md#a-stall-that-was-seen-once), which saw such voters first serve after 10 to 25 s, and then by a model in the simulator.

**How it showed.** One of 13 busy voters restarted on 250 or 400 kbit/s. In half of the seeds it had served nothing 40 s later.

**Causes.** A node whose log has only shards must rebuild its view, and was not allowed to leave the rounds until it had. Their messages kept its link full, so it never did.
Any other left late. It judged its pings only after 15 pongs, and by then took the queue for its link's usual round trip.

**Fix.** A node that rebuilds may leave for a clogged link, though still not for a full processor. Just after a start, a pong counts as late if it took 250 ms longer than that peer's last. A clogged node that has yet to catch up waits only a second.

| Seconds to the first update, four seeds | 400 kbit/s | 250 kbit/s |
|---|---|---|
| Before | 5.8, 8.3 and twice never | 11.1, 11.5 and twice never |
| All but the early pongs | 5.4 to 7.4 | 11.1 to 12.1 |
| All but the shorter wait | 5.6 to 8.3 | 9.1 to 10.8 |
| All three (**kept**) | 5.4 to 5.8 | 9.1 to 10.8 |

**Test.** `one_that_restarts_on_its_thin_link_leaves_the_rounds_and_serves`.

**Cost.** A voter whose link is clogged for only a second or two after its start may now leave the rounds, and counts among the f until it is back. How often was not measured.

**Left.** Its first calls still time out, since its queue must drain, and R11 takes several views (`known_issue_first_calls_time_out_after_a_restart_on_a_thin_link`).
The voter that stayed out after its link had recovered was not reproduced. With the fix, the audit's command held on real processes with seeds 43 and 44.
