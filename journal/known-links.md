# A voter measures its link, and does not wait for a flood

**Decision.** A voter times its link with packet trains as it starts, and leaves the rounds at once if a busy fleet would overfill that. It notes in its folder that it is away, and begins so after a restart. The same trains decide its return.

## The problem

Every way out of the rounds waited for the harm: late pings, a standing queue, a snapshot that stood still. [By then](follower-mode.md#among-600-real-voters) the link held seconds of datagrams that no reset empties.
In a trace of a blackout among 25, the voter left 1.6 s after the first round, and its tunnel's acceptance waited for 5 s behind what those 1.6 s had sent.
Among 600, 535 to 917 calls of thin voters failed as each load began, and some still failed 36 s after a blackout.

## What was weighed

| Question | Chosen | Rejected |
|---|---|---|
| How to time a link | Datagrams that leave together. The read thread notes their arrival | The probe by TCP, which 0.5.0 serves. Slow start makes a far link look thin, and TLS hands pieces on together, so a thin one looks quick. A trial wave from all neighbours, which cannot tell a thin link from busy senders. Timing on the rounds' thread, whose queue takes peers in turn and so spreads a train. None of these was built |
| Which gaps count | The second half's and the last quarter's, less the longest two | All. A shaper's burst then hides a thin link, and one pause makes a good one thin |
| Thin for what? | 3,600 bytes a second for each voter. The simulator's 600 get 3,100 each under the main job, without headers | The present load, which in an idle fleet is nothing |
| Who measures | Every voter among over 100, and otherwise one whose round trip is 50 ms or more | All. A small fleet on short links gains nothing, and its start sends no further byte |
| Fleets whose links are all thin | A slow train counts only if its sender knows its own link to be quick. A voter leaves only if the best certificate lacks its vote, half of f is left, and no quorum has called it back in the last hour | A bare threshold, by which all would leave together |
| After a restart | A file | Only measuring again. That was built first: the second train came too late, and the thin voter lagged by 8.7 to 11.0 s in twelve seeds, against 7.5 to 10.5 before |

## What we had not foreseen

- **A fleet that is starting calls its thin voters back.** The first voters lack a quorum, and it would not make one. It now ignores calls while new peers keep appearing, and in a large fleet for 9 s more once a quorum of others can vote.
- **One caller was believed at once in an idle fleet,** since the last round had ended long ago. That would have brought thin voters back just as a load began. Among 600 the round must now stay open for 3 s after the first call. More than f callers are still believed at once.
- **Two lost polls brought it back,** by the rule on silence, after under two minutes on a link that loses 1%. While trains reach it, it waits twice as long.
- **A link that had become longer** [looked like a queue](bugs/long-link-keeps-voter-away.md).

## Among 600 real voters

This is one run of the first version, whose longest train had 125 packets. Four thin voters share each line of 12 Mbit/s. No other voter left wrongly.

| Case | Result | Change since |
|---|---|---|
| A load begins | **Only 14 of 28 had left,** and 639 calls failed | We infer that the others' trains fitted in the shaper's burst: no rates were logged. A train of 500 must now bear a good rate out |
| A blackout | All 28 began on the feed. None failed a call that began 12 s after the start, where that was over 36. The aim is 10 | None |
| A region cannot send for 10 s | Its 8 thin voters **came back during the cut,** called by their own region or for the silence, and failed calls until 5 s after the healing | While its feed has stopped, a thin public voter in a large fleet returns only for more than f callers, or after a minute |

## What it costs

- A thin voter counts among the f even in an idle fleet, where it could have voted. A quorum that needs it must first call it.
- Among over 100 voters, each receives about 360 KB of zeros at a start, and among over 200 about 1.5 MB.
- A voter that is away takes a train at least 1 s and a further second for each 32 voters apart, and for at most a fifth of the time.
- Two kinds of message, which 0.5.0 skips. Among only such voters, one leaves as before, and returns by the old probe.
