# One liar stopped the fleet for good, since all seals of a batch shared one fetch

A model tester found it with four lies, and wrote the first version of the fix.

**How it showed.** Among four members, the liar acted and was killed. No correct node saved an update or finished a scan again, and each said that it was serving.

**Cause.** A round ends only if every seal that one correct voter has joined reaches the rest. Validity belongs to a seal, whose signers decide which signatures it needs (R4).
But all seals of a batch shared one job, one request and one copy to supply from, and a worthless seal could take over each:

| Lie | What it took over |
|---|---|
| `decoy` | Whom the job asks. It showed the real hand-over under the batch's id |
| `shadow` | What the job asks for. The older seal, which is never valid, always asked first |
| `crowd` | The answer. Its 64 KiB entry filled each one, ahead of the signature that was needed |
| `jam` | The copy. The victim supplied a blank signature from its first seal of the batch, so its other seals filled every recap for ever |

**Fix.** When a peer shows a seal again after a patience, it is asked alone, in a job for that seal and peer, and answers from that very seal. Reviewing that added more:

- Lists and signatures are asked for in that way once the shared job has failed six times. In a large fleet one pair of members seldom recaps twice.
- Such jobs have a line of their own, with one place for each peer. They had shared that of hand-overs and shards, where 199 liars could have stood 1,592 times.
- A made-up batch cannot take the id of such a job, and with it the answers.
- Offers get their pairings in the order in which they were first shown. Showing one again had sent it to the back.
- An offer that was shown only once gives up its place after two patiences, not 5 s. A correct collector can be made to announce eight seals that are never valid.
- A hand-over that is joined costs its shower nothing. A peer could show only one each 5 s, and a round may need the last of many.

**The first few.** Recaps still show the first 8 seals that a peer lacks. Each is one that the sender has joined, so each can be fetched, and the next recap shows the next.
The other such picks were read too. Places for requests, shares, cuts and proofs are each one peer's own. A recap's 64 proofs are among those that the peer lacks. The best certificate is always kept,
and a view or a hand-over that is not among the first few that a node can make by itself is fetched.

**Tests.** Four in `crates/sim/tests/stalls/sieges.rs`, one for each lie, and `crates/sim/tests/sealsmith.rs`, in which a liar makes up seals at random. The six additions come from reading, and have no test each.

**Cost.** Nothing while seals are joined within a patience. After that a batch's values may come from several peers at once. A liar can still hold a round for a patience and a recap.
A request may now name a seal, which a node of wire version 6 could not answer.
