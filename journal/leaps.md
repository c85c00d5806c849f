# A liar that succeeds itself

**The problem.** A voter that has been impatient for six steps served a successor of any term, since voters that began to wait at different times count differently. An independent reader of the code built a liar that
seals nothing and stands for its own next term every 20 ms. If the seven members after it in the succession are faulty too, voters reach the seventh step before a correct one stands. The liar then wins, and is followed by
the same seven. No seed had found this, because none of our liars picks its term. The succession is public, so an attacker can pick whom to corrupt.

Figures are simulated updates' median / longest wait, in seconds, over a minute that begins 10 s after the lie. Scans went on throughout, and no history held a wrong answer.

| | Before | With the doubling (`f192b44`) |
|---|---|---|
| 25 members, 7 successors hung | 12 / 31 | 0.25 / 0.49 |
| 49 members, 12 hung | 19 / 48 | 0.25 / 0.60 |

| Option | Verdict |
|---|---|
| Don't restart the wait before a plea at each new term | Tried against the same liar in a [slow quorum](slow-quorum.md). The stall remained |
| Never serve the outgoing lead again | Two liars take turns. Not built |
| Serve only as far as one's own steps | After a long partition, a newcomer would never catch up with the others' count. Not built |
| Serve no further than f+1 terms ahead | Three runs of faulty members still close the circle. Not built |
| Lengthen the six steps by the count of quick changes of lead | A longer spell no longer counts as quick, so it stops growing. Not built |
| Double the six at each lead that comes from further down, until one has lasted 5 s | Built, and [taken out again](#why-it-is-out-again) |

After a few leaps the count passes any run of faulty members, and the correct successor behind them has its turn alone. A partition that ends with one leap costs nothing more, unless the next begins within 5 s.

A liar could also have many of its own terms certified in one spell, and show one whenever a correct lead took over. We first allowed each voter only its next term, with successors counting round in a circle.
**Three of 100,000 seeds then stalled,** all with four members. We think that voters who knew of different terms could no longer reach each other's successors, but did not trace it. With successors counting upward again, and a voter
looking one turn of the succession further at each step (`201aae1`), those seeds passed.

## Why it is out again

At `201aae1` seed 49725 stalled: 32 members, no liars, and an asynchronous network. We blamed the doubling and took it out (`a9ada77`). **That guess was wrong, and so is that commit's message:** the seed stalls without it too.
It passes at `da21f7c`, which differs from `a9ada77` only in [how long a stall is remembered](forks-and-slow-leads.md#real-voters-did-not-complain). Any change of timing gives a seed another course, so the fault behind it is
probably still there. Its cause is not known. `stillframe-sim replay 49725 --from 66s --until 66.3s` at `a9ada77` shows the end: a bare quorum is healed, the least patience is 15 ms and not the default 150,
and successors stand for terms 92 to 104 against term 85, with none winning.

We went back to the code of `da21f7c`, the last that had passed every seed and the whole audit. The doubling is still worth having once that stall is understood, perhaps with a cap of f+1 steps. **Until then the hole is open.**

A second reader built smarter liars against the doubling. They kept the lead for 22 to 39 s, or for good, and the longest update took 35 s. Liars that serve well for 5 s between leaps reset the doubling. Liars spaced six places apart can have their
terms certified together and show them in order, so that no leap is seen. Every operation still finished.

All of these rest on liars choosing among terms in a fixed, public order. An order drawn afresh from something that they cannot pick would remove the runs of faulty successors. We have not designed that.
Nor did we find why pleas and proposing alone were so slow to rescue updates while the term kept changing.
