# Changing the roster

> This entry was written for release 0.1.0. Its rules stand. The lead and its terms are [gone](no-lead.md), the searches now run [the real kernel](checking-the-protocol.md#a-model-check-of-the-real-kernel), and [turns](bugs/rivals-leapfrog.md) end a contest of rivals. A node that votes at once now [takes its floor from a poll](bugs/ended-roster-rejoins-in-silence.md).

**The problem.** A fleet gains sites and must shut out stolen keys, without stopping. There is no log in which to order a change,
and two quorums that share no member can each go their own way. [The specification](../docs/dev/spec.md#changing-the-roster) has the rules that came out.

## The roster as a slot, or closing

The first plan made the roster one more slot of the lattice, and called a certified view that held a new roster a hand-over. It was
not built. Once scans were answered by polls of each voter's last vote, an answer no longer said which view it was for, so every poll
needed a rule of its own anyway. The slot would also have needed an owner that is no member, in every step from bundle to shard.

Closing puts the same fact in one field of the ballot. A wrapper runs one node at a time, and the protocol gains three checks: a closed
voter answers nothing, it votes only for its successor, and such a quorum is not a certificate. Under the first roster a message is
what it was, and later it gains five bytes.

Closing alone cannot fork the fleet, but rivals that split the voters would stall it for good. So a choice comes first.

## Keeping rivals apart

The likely way to a rival was a `submit` that timed out, and an operator who went back to a backup of the file. So the key keeps a
note of what it has signed, `withdraw` takes a change back, and both `withdraw` and `submit` begin with a scan. That left rivals
that are submitted at once. While voters closed on the operator's signature alone, 170 of 300 seeds with `--rivals` stalled for good.
With H5 in front of closing, 7,999 of seeds 0 to 7,999 pass. Seed 5715 trips the simulator's check that a voter's ballots form a chain: a
rebuilding voter drops an uncertified view for a later round's snapshot. R15 allows that and the check does not, with or without a change of roster.

H5 only delays closing, so the argument against forks is what it was. These were considered and not built:

| Design | Why not |
|---|---|
| Reopen or switch closed voters, on the operator's word | In an even split no one can prove that a hand-over does not exist, since f liars may have voted for both. Any way out after the split allows two |
| The operator voids one rival, and a quorum of it promises never to enter | Two hand-overs may exist. A liar that shows the hidden one just then splits the members again |
| One round of promises before closing | Split promises leave a roster that serves but can never change. Releasing them needs a second round, which is H5 |
| Only the lead passes a change on | Two leads, or a lying one, still split the voters |
| Number the attempts by rounds | Rounds stop once voters close. A level rests on a quorum's backing, so no liar can use the numbers up |

It cost a wire version, and a second kind of header in the store, which is there only while a change is under way. In the simulator, with
600 nodes at 2 updates and 1 scan a second and a 20 ms round trip, a retirement came into force after 110 ms instead of 69, and the
longest wait was 381 ms instead of 356 (one run each). With a rival the figures were 104 and 398 ms.

Liars that hold two rivals can gather backing for each in turn and show it just too late for a commitment. A correct node races them, since it
climbs as soon as commitments are out of reach, but nothing makes it win. No lie in `crates/liars` tries this.

## What the model showed

Two exhaustive searches of H1 to H4, for four members with one fault that may move (`cargo test -p stillframe-sim --test model`). The rules hold in
644,926 states for the end of a roster and 36,426 for the beginning. Each of these simpler rules breaks them:

| Simpler rule | What goes wrong |
|---|---|
| Closed voters go on answering polls | A quorum answers after a hand-over |
| Closing is kept only in memory | The same, after a restart |
| A vote for a hand-over has no round | A member votes, is wiped and catches up. A late liar completes its old vote, for a view that lacks later updates |
| A node enters the next roster and fetches the hand-over afterwards | The new roster certifies the empty view |
| Half of the members may be new | New sites and a liar muster on their empty locks |
| A wiped member starts from any hand-over | It votes twice, and certificates fork |

H5 holds in 618,207 states, for three rivals and a liar. Two rivals are chosen if bids need no backing, if commitments ignore
earlier rivals, or if bids are kept only in memory.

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

## Old disks that revive an old roster

Four sites grew to ten, and three founders got their old `data/` back: no more than the new f, but a quorum of the first roster. They
believed the disk over the file, mustered, and served beside the fleet. The file could not simply win, since it may list a change that was never submitted.

| Design | Outcome |
|---|---|
| The file wins | A change that is copied out and never submitted stalls the fleet at the next blackout |
| Nodes mark the file that they rewrite | Not enough alone: the operator's copy has no mark. Kept as `roster.proof`, so that the file's format stays and all copies of it stay equal |
| Wait for every member of the old roster | Three old disks and one stolen key, or one founder that missed the changes, are all four |
| Wait for a quorum of the file's last roster | Safe, but 4 to 6 then needs all four founders where three prove enough |
| Count denials against each later roster (H6) | Chosen. The model breaks it if it allows only for the old f, forgets laggards, or counts what was said before the start |

Four founders whose file lists an unsubmitted growth to ten cannot tell themselves from three old disks and a laggard, so they wait for
three new sites or for the shorter file. That is the price.

The fleet also could not tell such a node, because TLS refused keys that either end did not list. Now any key finishes the handshake, and
an unlisted one gets one frame each way. The same frames name the line in which two files differ, and show a retiring site the
certificate that lets its `submit` succeed.

## A liar that bids faster than a disk

A member pledged only once its newest bid was synced. An independent reader had one liar gather backing from the quick members and bid level after level, with no rival at all. A member with a disk of 10 ms
was then always behind, and after 30 s and 17,488 levels there was no new roster. A member now pledges for the best bid that it has synced, and the change takes 0.6 s.
