# Going around liars

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Every relay, head and lead is an untrusted shortcut, and a node that is left waiting goes around it.
That kept every promise from the start, but not the goal of a p99 within twice the calm one. The first runs of the liars
showed waits of seconds, and for `withhold` operations that had not finished 10 s after the run.

**Method.** `stillframe-sim measure --lie NAME`: 100 members in four regions 20 ms apart, 33 lying, one run each. Figures
are correct nodes' scan / acknowledgment p99 in ms. "Before" is commit `bc3c6fd`, seed 0, 4 s of warm-up and 6 s measured.
"After" is `dedca0d` with `ec258d2` as they were being written, seed 1, 5 s and 5 s. The seeds differ, and that matters:
seed 0 made the first lead a liar in some runs. Other work on sealing also landed between the two. So the table shows where
the trouble was, not what each change gained alone. [docs/dev/faults.md](../docs/dev/faults.md) has today's figures.
The later work is in [gaps](gaps.md), [deputies](deputies.md), [leads](leads.md) and [connection-storms](connection-storms.md).

| Lie | Before | After | Cause | Change |
|---|---|---|---|---|
| none | 36 / 244 | 37 / 196 | | |
| `withhold` | 3,799 / 4,558 | 36 / 196 | Entries that only the lead had went into the wave. Every voter fetched them, and blamed a correct relay | They go on a side track, paced by bytes. Heads pass on what they fetch |
| `slow-pong` | 1,372 / 2,900 | 37 / 196 | Liars hold the median of 7 pings at one node in six, and every timeout follows it | The lower quartile of 13 peers in other regions |
| `censor-slot` | 36 / 6,896 | 36 / 197 | Aggrieved voters still served the lead, which beat its successor to every round | They stop serving it once a successor calls |
| `swallow` | 661 / 1,623 | 36 / 196 | A failed source was replaced at random, and returned to after 5 s | Strikes: a node moves only to a peer with a better record |
| `skim` | 575 / 874 | 36 / 197 | A head that lost some calls never looked dead | The lead probes one voter directly, now and then |
| `equivocate` | 755 / 954 | 36 / 196 | Side batches had ballots and rounds of their own, and rivals crowded the pool | Side seals wait for the wave's ballot. A proven liar's pushes are dropped |
| `bad-share` | 488 / 1,640 | 46 / 197 | A node that shunned a liar also ignored its entries, which the others then certified | A shunned peer's own entries are still read |

The common thread: with f liars withholding their votes, every correct node is needed, so one node's slow path is
everyone's. Memory of who failed matters more than a quick second try.

## Wrong turns

- **Setting owners apart on the word of a third of the heads.** Lying heads had correct owners put on the side track:
  `false-refusal` gave acknowledgments of 851. Needing more than half, and ignoring a head that claims to lack more than
  f entries, gave 235.
- **Cutting a wave again at each accusation.** Owners accused themselves in turn, the recut waves filled the voters' cap on
  shards, and no update finished for 5.8 s. An accusation now only shortens the batch's time.
- **A shorter back-off on grievances**, from 20 s to 250 ms, helped the victim of a censor but handed liars two tools. One
  pleaded with a few voters and never with the lead (`flood-pleas`: 728 / 1,051). A voter now tells the lead itself before
  it takes offence (37 / 197). Another showed each lead a seq from the future, was never batched, and had a correct lead
  deposed every 2 to 3 s (`mixed`, seeds 3 and 4: 1,076 / 1,774 and 979 / 1,845). Such a seq is now ignored (38 / 351 and
  41 / 322).
- **Replacing every head that fails its audit.** In a row that is half liars, they can frame any correct head. `hoard` gave
  scans of 110. With a tenure that grows with strikes, and a former head allowed to finish its polls, it gave 36.

## A slow link

A real node on a tenth of the bandwidth that it needs, among 100, finished no scan in 30 s. In the simulator it asked
again for every open call's values and so filled its own link, and on a fast cluster calls and polls alone were more than
it could carry. A lagging node now fetches only views, a window at a time, and its head spares it most of the rest. That
was enough in the simulator, and not with real sockets. Two guesses failed there: smaller socket buffers alone, and sending
the request to stop on the control connection. The cause was the senders' queues, which kept megabytes of old bundles for
a peer that was connected. Messages now expire there too. The clogged link also delayed pings, which stretched the wait
before the node began to skip to 15 s; judged before it fell behind, that wait was 1.4 s. The link still stays clogged for
about 20 s, so the first scan takes 27 s or more. Resetting the bulk connections when a node begins to skip has not been tried.

## The slow link, three more tries

With a tenth of the needed bandwidth at 100 real nodes, the first scan takes about as long as the test's 30 s limit. The node began to skip waves
within 2 s, yet its link stayed full for 20 s. Three further changes were tried, each on top of the last, and none was kept:

| Change | First scan, each run |
|---|---|
| Close the bulk connections when skipping begins | 23 s; over 30 s |
| Close them 4 s later, once the senders' queues have expired, and plead less | 14 s; over 30 s; 25 s; 29 s; over 30 s |
| Wait 8 s for a peer's values before asking another | 24 s; over 30 s; 26 s |

So the bytes held in sockets are not the whole cause. The node's round-trip estimate stayed at 0.4 ms throughout, so its timers stayed short and it kept
asking again. The next step is to count what it receives by kind.

The cause turned out to be the node's own uplink. [slow-links](slow-links.md) has the fix.
