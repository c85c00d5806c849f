# How to check the protocol: seeds, scripts or a model

> This entry was written for release 0.1.0. Seeds and scripts stand, and the last section has the model check that replaced most abstract models. The lead and the heads are [gone](no-lead.md).

## The problem

A fault in the rules or in their code may need one schedule in millions. One known example is a wiped
node that votes again at round r+1. The question was where checking effort pays: random runs of the
real core, scripted runs, or an exhaustive search.

## What was tried

**An exhaustive search of the real core.** A node cannot be cloned or hashed, so states cannot be
merged and each schedule must be replayed from the start. One disturbance of a three-request story
gave 723 schedules. That is cheap enough for the test suite, but it is too shallow for the r+1
trace, which needs a wipe, a catch-up and then a liar.

**Abstract models.** Dropping messages and proposers, and sorting interchangeable members, left
487,648 states for four ballots and 24,978,713 for six. With r+1 in place of r+2 the search finds a
fork within about 130,000 states.

The first model let a rolled-back member vote from its old disk, catch up and stop counting as a
fault. The search broke that: its catching up can rest on its own vote. The limit is now in
`docs/dev/testing.md`. A wrong guess was that letting a blank member answer scans would break the model.
It does not, because that member is one of the f.

**Seeds.** They found these faults in the code. None was a wrong answer.

| Fault | Seen as |
|---|---|
| A lead that closed each wave at once kept owners from ever signing | a stall, in the first 500 seeds |
| A ballot outlived its list of nonces | an honest member shunned, in the first 500 seeds |
| A restarted node that the lead ignored never mustered | a stall, in the first 500 seeds |
| A wave that could not be sealed held back the round that its voters needed | a stall, at seed 2,608 |
| A certified view that no one held stopped every proposer | a stall, in 1 of 4,000 seeds |
| Two restarted nodes each needed the other's word | a stall, in 1 of 40,000 seeds |
| The one node that knew a certificate never showed it to the voters that held its view | a stall, in 1 of 38,000 seeds |
| A proposer whose own head was dead never heard its own muster | a stall, in 1 of 100,000 seeds |

A limit of 60 s on an operation hid a second kind of fault. Listing the passing seeds with the longest
waits showed a lagging node that asked the same dead peer two times in three, for waits of up to 56 s.

**Scripts.** Weakening rules one at a time showed what seeds miss. No seed noticed the loss of the
checks on seals' signatures, on rounds and seqs, on poll tags, on claims or on codings, because the
liars seldom or never forge just those. One scripted forgery each does. The weakening also exposed a
script that passed for the wrong reason: a wiped node saw its own vote in a certificate, and so
distrusted a disk that the weakened code had called sound.

## The choice

All three stay, each for what it is best at: models for the rules, seeds for progress, and scripts for
the checks that only a forgery reaches.

## A term that only one member knows

Adding three lies changed what each seed picks, and seed 15357 then stalled. A liar had shown its certificate of term 1 to one member only, and the chain had gone on in term 0. That member proposed for itself in
term 1, and no voter signs a ballot of a term that it has not seen. The cluster needed that member's muster, and had no lead to ask for one. The fault was old, and earlier runs of 100,000 seeds had missed it. A node that
proposes alone now uses the term of the certificate in its call.

## A model check of the real kernel

Once the rules were in a kernel with no clock and no messages, it could be copied and hashed, and the abstract models of votes, seals and
hand-overs went. A copy of the rules shows nothing about the code, and the one stall below was in a line that no abstract model had.

Running a kernel for every step would be too slow. So each state of one member is numbered, and each (state, input) is run once:
11,349,751 states of a cluster needed only 42,331 of a member, and the search takes about 60,000 states a second. It lives in the kernel's crate
so that a weakening rebuilds only that. Three things made it fit CI: showing certificates and seals only just before they are used, treating members as
interchangeable, and keeping a muster's answers from also counting under R11. With one crash in two rounds, 1,120,915 states with blackouts mixed in
became 15,579 for a crash and 313,743 for a blackout.

| Fault | Found by |
|---|---|
| A member that had mustered stated the highest vote that it had heard of, beside its own lapsed seal. The next member took that for a lie and never mustered, and the renewal needed it. With f silent the cluster stalled for good | the search with shards, in 9 steps and a blackout |
| In a roster's first round, a cut of the round before the roster was live, and allowed 2^35 seqs | reading |
| A voter of disk format 2 whose snapshot was behind its last vote would vouch for a rival of a seq that was already sealed | reading |
| The kernel trusted its caller for the roster that a signature, seal, certificate, shard or record belonged to, for an answer's sender, for new nonces, for storing a closure, and for a roster's being in force | reading |

Nine of the first weakenings were missed or caught for a weak reason, and three of those were faults of the model. It kept every lost disk that looked sound from mustering,
which hid trusting an empty one. It cut nothing in the new roster, so a closed member's answers could not be stale. And a mustered member's stated vote matters only
to a scan whose answers come at different times.
