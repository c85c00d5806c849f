# Changing the roster

**The problem.** A fleet gains sites and must shut out stolen keys, without stopping. There is no log in which to order a change,
and two quorums that share no member can each go their own way. [docs/roster.md](../docs/roster.md) has the rules that came out.

## The roster as a slot, or closing

The first plan made the roster one more slot of the lattice, and called a certified view that held a new roster a hand-over. It was
not built. Once scans were answered by polls of each voter's last vote, an answer no longer said which view it was for, so every poll
needed a rule of its own anyway. The slot would also have needed an owner that is no member, in every step from bundle to shard.

Closing puts the same fact in one field of the ballot. A wrapper runs one node at a time, and the protocol gains three checks: a closed
voter answers nothing, it votes only for its successor, and such a quorum is not a certificate. Under the first roster a message is
what it was, and later it gains five bytes.

What was given up: a seal would have stopped two rival rosters before either closed anyone, and the fleet would have gone on serving
with a roster that could never change again. With closing, rivals that split the voters stall it. Neither can fork it. Choosing between
rivals is consensus, so the operator must sign one roster a number.

## Keeping rivals apart

The likely way to a rival was a `submit` that timed out, and an operator who went back to a backup of the file. A node judged its quorum
by its status, which lags a partition by seconds, so a minority could take the first change and close for good. Nothing could take back
a mistyped change either, except such a backup.

Reopening closed voters was not built. In an even split no one can prove that a hand-over does not exist, since f liars may have voted
for both. A sound way needs a round of promises before anyone closes, and new stored records. Instead the key keeps a note of what it has
signed, `withdraw` takes a change back, and both `withdraw` and `submit` begin with a scan. Closed voters answer none, so a scan shows that
a quorum is still free to take the change.

## What the model showed

Two exhaustive searches, for four members with one fault that may move (`cargo test -p stillframe-sim --test model`). The rules hold in
644,926 states for the end of a roster and 36,426 for the beginning. Each of these simpler rules breaks them:

| Simpler rule | What goes wrong |
|---|---|
| Closed voters go on answering polls | A quorum answers after a hand-over |
| Closing is kept only in memory | The same, after a restart |
| A vote for a hand-over has no round | A member votes, is wiped and catches up. A late liar completes its old vote, for a view that lacks later updates |
| A node enters the next roster and fetches the hand-over afterwards | The new roster certifies the empty view |
| Half of the members may be new | New sites and a liar muster on their empty locks |
| A wiped member starts from any hand-over | It votes twice, and certificates fork |

## A wrong guess: keeping the lead

To spare a change the search for a live lead, each node first began the new roster in the term whose lead had made its hand-over.
Nodes with different hand-overs, or none, then held different terms with no certificate to settle them, and refused each other's
ballots. 48 of 3,000 simulated runs stalled, all of them with no lead. Now every node begins in term 0, and those that stayed come first in
the succession. The simulator gained liars in between, so the runs are not the same, but 10 of 600 still stalled just before this fix
and none of 3,000 after it.

## Not waiting for R11

A node that treated each new roster as a restart would need a fresh poll and two more rounds before it could sign. But a process that
has ever been answered by a quorum began before any hand-over existed, so no earlier process can have signed under the next roster.
Such a node votes at once. Only one that restarts in the middle of a change takes the long way.
