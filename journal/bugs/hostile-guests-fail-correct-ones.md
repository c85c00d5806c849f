# Hostile guests made a correct guest's calls fail

**Found by** a model, with a script that plays 200 or 500 observers against four voters that hold 64 KiB each. Each observer keeps two connections to every voter, and floods polls, floods asks for all slots, sends long asks or reads slowly. Strangers redial meanwhile.
Of a correct light site's and observer's calls, 11 of 25 timed out.

| Cause | Fix |
|---|---|
| Turns went round by seat, whatever they cost. An answer of three small messages waited three times for every other seat's 128 KiB | Bytes go first to the key that has had least, on any connection. An idle key has a small head start |
| The processor ran out before the budgets did. The whole thread then rested, which delayed all alike at every step | No budget for bytes grows while the thread rests |
| Each message waited for a piece from every flooding connection | Connections that never pause queue as one |

**Test.** `a_small_answer_does_not_wait_for_every_greedy_seats_large_one` fails without the first fix, and `no_budget_for_bytes_grows_while_the_gateway_rests` without the second. Only the script showed the third.

**Cost.** About 40 bytes at a gateway for each guest that it has served.

**Failed attempts.** The first two fixes alone, with no head start, still failed 8 of 29 calls. With the same order for polls and entries, a flood's polls took three to eight times the messages. The cause was not traced.

## Slow readers

Slow readers could hold all of the 32 MiB for answers. Among 40 real voters with views of 2.5 MiB, twelve such observers made scans of over 32 KiB time out.

**Fix.** After each second of waiting for a link, the gateway reckons whether it needs over four more. Such links may hold 24 MiB, and one that turns out slow when that is full is closed. So the earlier ones finish, and 8 MiB stay free for quick links.
That alone still failed a scan as the attack began, since the readers were found out only 8 MiB at a time. But answers share their values with the snapshot. So those of quick links now count only for the values that have since been replaced, and all are tried at once. The longest such scan then took 0.2 s.

**Test.** `slow_readers_keep_no_quick_one_from_a_large_view_and_the_first_of_them_finish` fails without either part.

**Cost.** In a crowd of correct guests on thin lines, the later ones lose a second's bytes and ask again. The gateway compares each new snapshot with the last.

**Still open.** Hostile guests that read quickly do just what busy correct ones do, so each gets an equal share of the 16 MB a second, and enough of them leave too little for any large scan.
Sixty do so for a view of 2 MiB (`known_issue_greedy_guests_make_a_large_scan_time_out`).
With 500 hostile observers and strangers, no call failed at a load average of 130 on 32 cores. At 270 to 340 about a third did, small ones too, both before and after the fix for slow readers. The next section traces that.

## A gateway that is short of processor time

A model wrote the script again, and added observers that connect again and again. It counted the gateway's turns, and read its thread's times from the scheduler. A **starved** gateway shares a core with nine busy processes, and gets 3% of it.

| Cause | Fix |
|---|---|
| A turn looks at every seat, which takes 1 ms among 1,000. Turns of five to nine messages each used up to 70% of the twentieth. So about 200 messages a second were read, and a correct one queued for seconds | A thread that is short of time spaces its turns. Its rest slows only the reads of connections that never pause |
| A starved thread never reached its twentieth, so it never rested. Budgets grew as if it kept up, and all waited alike behind large answers | A wait for a core counts as rest |
| Rest slowed polls and entries too. Those are cheap, and a guest waits for every other's turn at them | Rest slows only the budgets for bytes |

| 500 hostile observers, and strangers | A light site's small calls that failed: before | After |
|---|---|---|
| A quarter connect again and again | 9 of 11 | 0 of 36 |
| Five kinds | 0 of 54 | 0 of 54 |
| Five kinds, starved | 10 of 11 | 4 of 16 |

Each figure is from one run of 20 or 25 s. No voter exited.

**Tests.** `polls_keep_their_pace_while_the_gateway_rests` and `a_wait_for_a_core_counts_once_as_rest_and_puts_the_next_turn_off`. Only the script covers the change to reads.

**Cost.** Such a gateway adds up to 100 ms to each step of a call. A starved one sent three greedy guests 9 MB a second in place of 13, and the 500 under 1 in place of 6.6.

**Failed attempt.** A draft slowed no reads at all. Starved, it failed 6 of 10 small calls, where the draft that slowed flooders failed 1 of 28.

**Still open.** An observer's scan of 256 KiB failed in nearly every try, before and after, since 100 greedy keys each get the same share as it. The small calls that a starved gateway still fails were not traced. Handshakes are outside the twentieth, and rest does not slow them, so they may take much of its 3%.

## After an outage

Four voters with 2,400 light sites were killed, and started 3 s later, on af85d481. Each site wrote and scanned every 15 s. The machine's 32 cores had a load average of about 400.

| Seconds after the start | Calls that failed |
|---|---|
| 0 to 15 | 3,839 of 5,188 |
| 15 to 30 | 1,090 of 6,616 |
| 30 to 60 | 0 of 10,215, and every site served |

On 33e5f958, with no idle core, 1,402 of 6,417 calls failed in the first 15 s, and none of 14,451 in the next 45. Every site served.
