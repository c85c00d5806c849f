# An archive names a gap that ends before the time asked for

**Found by** a model tester, with the audit's **history** and **wide**.

**How it showed.** After a power cut, a question for the present moment got the view from before the cut at once, with an open gap. The archive had seen a new view 40 ms before that moment, and later gave that one for the same question.
In a fleet of 65,000 slots on a crowded machine, an archive was 10 to 30 s behind at times. Questions then ran into their timeout, and got the same kind of answer.

**Cause.** `await_recent` waits until the time asked for is on disk, but not while an outage is noted, and not beyond the timeout. An outage stays noted until the first new view has been synced, while that view is dated by its arrival.

**Fix.** None: this is open. The answer does carry its gap, so nothing old passes for current, and only a gap that is still open can shrink. A fix would end the outage as the view arrives, and answer 504 at the timeout.
The audit's `kept-other` fails on the first case, which showed in two of eight runs of **history**. It excuses the second.
