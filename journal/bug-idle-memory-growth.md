# One liar made an idle node's memory grow without bound

A model tester found it with the lie `amass`.

**How it showed.** In an idle fleet of 16, the victim grew from 25 MiB to between 153 and 183 in a minute.

**Cause.** A voter kept every batch that it had vouched for until the seal came or the cut lapsed. A cut of an old round opens no round, so neither happened. The same held during an outage. Vouches were only paced.

**Fix.** Such batches may take 24 MiB, or be the newest three. Beyond that, the cutter that has most loses its oldest, and the voter forgets that vouch. No round waits for a seal that no correct voter has joined,
a correct cutter supplies its own batch, and shards are kept apart from this (R15). Refusing to vouch instead would have let liars use up the room that a correct cutter needs to end the round.

The cap on shards had the same hole on a small scale, since it counted only their values. Each now counts 4 KiB more.

**Tests.** `tiny_shards_cannot_pile_up` is in the kernel's `refusals.rs`. `crates/fuzzing/tests/memory.rs` weighs the victim after 60 s and 240 s, in an idle fleet and with no quorum.

**Cost.** The seal of a batch that was dropped needs its values fetched again.

## Seals that were stocked in secret

A model tester then found the same growth with the lie `stockpile`: liars had one cut of the last round after another sealed, and later showed a victim all the seals. A valid seal is kept for four rounds, and an idle fleet makes none.

**Fix.** In one round a voter vouches for at most 32 cuts of earlier rounds. (With 8, the lie `jam` no longer reached the case that it tests.) No round needs such a cut to end. A cut of the current round makes the round end, and so its seal soon dies.
This also bounds the seals that a collector has added up, offered itself and `announced`, since each takes a quorum's vouches.

**Test.** `memory.rs` weighs the victim after 20 s and 80 s of stocking. Before, the liars had 83 and 171 seals. On request, `no_lie_makes_a_node_grow_at_rest` weighs the victim of each lie among four members, idle and with no quorum, after 120 s and 480 s.
None grew by a tenth. (From 30 s to 120 s, `usurp`, which makes rounds, grew by 15 KB.) **Cost.** None was measured.

**What is left.** If liars vouch but do not vote, and too few others run to end the round, cuts of the current round are only paced. Their seals can then grow as the root of the outage's length. This was only read.
A cap would keep a correct cutter from ending the round. Dropping seals that add nothing was not tried: musters and recaps name seals by id.
