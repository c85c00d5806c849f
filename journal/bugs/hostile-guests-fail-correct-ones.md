# Hostile guests made a correct guest's calls fail

**Found by** a model, with a script that plays 200 or 500 observers against four voters that hold 64 KiB each. Each observer keeps two connections to every voter, and floods polls, floods asks for all slots, sends long asks or reads slowly. Strangers redial meanwhile.
Of a correct light site's and observer's calls, 11 of 25 timed out.

| Cause | Fix |
|---|---|
| Turns went round by seat, whatever they cost. An answer of three small messages waited three times for every other seat's 128 KiB | Bytes go first to the key that has had least, on any connection. An idle key has a small head start |
| The processor ran out before the budgets did. The whole thread then rested, which delayed all alike at every step | No budget grows while the thread rests |
| Each message waited for a piece from every flooding connection | Connections that never pause queue as one |

**Test.** `a_small_answer_does_not_wait_for_every_greedy_seats_large_one` covers the first two. Only the script showed the third.

**Cost.** About 40 bytes at a gateway for each guest that it has served.

**Failed attempts.** The first two fixes alone, with no head start, still failed 8 of 29 calls. With the same order for polls and entries, a flood's polls took three to eight times the messages. The cause was not traced.

**Left.** Slow readers can hold all of the 32 MiB for answers, so a scan of over 32 KiB can still time out. Hostile guests that pace themselves look like busy correct ones, and each gets an equal share.

## After an outage

Four voters with 2,400 light sites were killed, and started 3 s later, on af85d481. Each site wrote and scanned every 15 s. The machine's 32 cores had a load average of about 400.

| Seconds after the start | Calls that failed |
|---|---|
| 0 to 15 | 3,839 of 5,188 |
| 15 to 30 | 1,090 of 6,616 |
| 30 to 60 | 0 of 10,215, and every site served |
