# Ordering certificates by one number

> This entry was written for release 0.1.0. Answers are still heights (R10). The lead and the heads are [gone](no-lead.md), and a muster now fetches the other members' locks (R12).

**The problem.** In the starting design, a scan that the lead left out asked every voter for its lock, joined q of them, and proposed the
join. A restart after a blackout did the same with n−f locks. Each answer is a view and its seals, and 600 nodes asking 600 others is
360,000 such answers and 180,000 TLS handshakes. Nothing failed to show this: it was plain on paper, before any code.

**What we saw.** Certified views form a chain, so the sum of a view's seqs, its *weight*, orders them. A voter's votes rise in round and in
weight. So "my last vote" fits in 16 bytes, and a scanner needs only a certificate at least as high as q answers. It never joins or proposes
anything, and any later round releases it, whoever proposed that round.

**Options.**

| Option | An answer is | Outcome |
|---|---|---|
| Send the lock, as designed | a view and its seals: 24 KB and up at 600 slots | not built |
| Send the lock's hash | 32 bytes, but the scanner must find out what each hash covers | not built |
| Send the last vote's round | 8 bytes, but every scan waits for a new round, since one round can have several views | not built |
| Send (round, weight) | 16 bytes | chosen |

None of the others was measured: each is larger or slower by construction. The weight is in the signed ballot, and a voter checks it
against its own lock.

**What it made possible.** Polls (`polls.md`) are this rule in bulk: answers of equal height can be added up.

**The blackout.** The n−f locks are joined by an ordinary ballot that members sign as a *muster* and not as a vote, which costs O(n)
messages through the heads.

**Wrong guesses.** We thought that the muster alone would do. Within minutes the simulator found a lying lead that keeps two correct nodes
certifying while it ignores a third that has restarted. The others' locks keep moving, so no muster ever matches. The fix was to let R10's
answers count towards R12. Later it found two such nodes, each of which needed the other's word, and neither could give it. That added the
`Present` message.
