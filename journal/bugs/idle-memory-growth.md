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

**Test.** `memory.rs` weighs the victim after 20 s and 80 s of stocking. Before, the liars had 83 and 171 seals. On request, `no_lie_makes_a_node_grow_at_rest` weighs the victim of each lie among four members, idle and with no quorum, after 30, 120, 600 and 1,200 s.
It allows for what a node gains with no lie: its record of polls fills to a cap of about 25 KB in ten minutes, and the test shows that it is level from then on.
`usurp` makes rounds, and its victim's list of written values rises and falls with each checkpoint. With one every 64 KiB it held 54,589, 69,915 and 54,727 bytes after 30, 120 and 480 s. **Cost.** None was measured.

The script that first showed this holds on real processes: after 60 s the liars had 32 seals, and the victim had grown by 14 MiB.

## Seals that were stocked during an outage

If liars vouch but do not vote, and too few others run to end the round, cuts of the current round were only paced. Their seals could grow as the root of the outage's length. A plain cap would have kept a correct cutter from ending the round.

**Fix.** After as many such cuts as there are members, but from 16 to 48, a voter vouches only for bare ones. There is one empty cut, and it is enough to end the round. A cut that must hold a plea may have that slot's entry and no other, and each cutter's next waits twice as long.
A spent voter says so to any other cut's cutter, with a new message. A cutter that is told so cuts bare once the round has lasted half as many steps again, so a liar cannot empty a round that is merely under way.

**Tests.** `crates/sim/tests/stalls/outages.rs` counts the vouches after one minute and after ten, and then heals the fleet.

Two older tests had a voter vouch for 21 and 100 cuts in one round, which is the very thing that this fix forbids: `an_owner_that_offers_forbidden_seqs_delays_no_one_else` and `a_liar_climbs_through_the_seqs_of_an_idle_slot`.
Their hoards and limits are unchanged, since the script signs for a spent voter. At first it awaited only 12 vouches and then no answer at all. For every cut it now awaits a vouch or the word that the voter is spent, and checks that such a voter has given its 16 vouches, correct cutters' included.

**Cost.** The round that an outage held open may end empty, and the updates then take one round more. If the outage falls in a liar's own run, each liar can still add one value for each doubling of its length.

**Failed attempt.** At first the voter answered with the empty cut, to save a message. Cutters took ordinary empty cuts for that, so long rounds on lossy links ended empty, and `hidden_sites_collect_too_when_one_public_site_is_left` failed.

**Not taken.** Dropping seals that add nothing: musters and recaps name seals by id, and liars can make each add something.
