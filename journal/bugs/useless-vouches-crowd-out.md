# Useless vouches crowded out the one that a round needed

A model tester found it with the lie `litter`, and wrote the fix.

**How it showed.** For 15 s three correct members reached only the liar. It was then killed and the links healed, but no round ended again.

**Cause.** A voter sends only four shares again, with renewals in the order of their cuts. The liar left two voters with six vouches for renewals of an earlier round, which could never
be sealed. The third voter was bound by a seal that all three had to renew (R9), and that vouch was never among the four.

**Fix.** A renewal goes first only if it is of this round, and of a seal that the voter holds and that adds to its snapshot. Recaps bring all correct voters to the same such seals. So they all
send the lowest, it is sealed, and the next takes its place. A vouch for a plain cut needs no place among the four, since a cutter gets it by repeating its cut.

**Test.** `useless_renewals_crowd_out_none_that_the_round_needs`, in `crates/sim/tests/stalls/sieges.rs`.

**Cost.** One pass over the seals each time that shares are sent again.
