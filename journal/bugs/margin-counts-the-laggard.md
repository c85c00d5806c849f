# The margin counted a site that could not keep up

**Found by** a model that tried the product as a new user. One of 16 sites was held to 300 kbit/s, at 5 updates a second each. It fell 400 rounds behind and was not ready,
yet the others said that five more could fail. Five were stopped, and no update finished for 43 s. The throttled site also showed a median scan of 16 ms, a minute after its last one.

**Cause.** A member counted if it was heard and did not say that it could not vote. Small messages pass on a full link, and the member's disk and standing were fine.
The waits were the last 512, however old.

| Option | Verdict |
|---|---|
| A stalled member says that it abstains | Its word must cross the full link in time. That flag also picks hubs and sources, so a fix to the status would change the timetable |
| Leave the `slow` out of the margin | That took 38 s to name the site in our run. It names sites that answer 100 ms late and vote well, keeps them for a minute, and never names a whole region |
| A member counts only while a poll or a certificate shows a recent vote of its own | Chosen. It needs no message, and no liar can speak for another. The reason for the lag does not matter |

A vote is recent until 20 of the node's looks, which are 250 ms apart, have each found a later round. So a burst of rounds does not unseat a member that is a second late.
An idle fleet cannot show a repair, so the verdict ends after 10 s with no round open. Waits are shown for a minute.
With real processes and `tc`, the margin fell to 4 within 9 s, and stayed there while the site was ready and unready by turns.

**Wrong guess.** The first version ended the verdict 10 s after the last certificate. So a fleet that was waiting for that very site began to count it again.

## A member that votes now and then

One vote in every 5 s kept a member in the margin, though it missed all other rounds. That was found by reading, and then simulated.

About once a second, a member's answer is now judged stale if it had not voted while five looks, before the poll was sent, each found a new round. Five stale answers in several spells take it out of the margin, until five on end are not. A single spell, as after a restart, still ends with the next vote.

**Test.** `a_member_that_misses_most_rounds_leaves_the_margin`, which failed before.

**Cost.** Such a member counts again some 5 s after its repair.
