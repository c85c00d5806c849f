# A key that had been replaced or retired wrote after `submit` had returned

A model tester found it with the lies `pocket` and `relapse`, and suspected from the code that it needs no liar. It does not.

**How it showed.** A slot got a new key, and `submit` returned. A client then wrote at the old node, which was cut off, and every node's scans came to show that value.

**Cause.** A voter that had closed went on vouching for new cuts. With the old node and the liar it sealed the entry, and the three made a second hand-over, which the new roster joins however late (H3).
With three of six sites retired, those and one lagging member do the same with no lie.

**Fix.** A closed voter vouches only for renewals (H1). A hand-over has a quorum of closed voters, so no new cut is sealed once one exists. A hand-over needs no cut, since closed voters vote without one.

**Tests.** `crates/sim/tests/traces/retirements.rs` has the six sites. In the model check, `a_roster_that_has_ended_takes_no_later_entry` and `walks_to_the_end_of_a_roster` check in every state that no hand-over has an
entry that was signed after the first, and that the correct members can still make one by themselves.

**Cost.** An update that is not sealed when a roster closes waits for the next roster, as most did already.

**What is left.** A voucher checks no other owner's signature (R3). So before the roster closes, a liar can have a quorum vouch for a guess at the old key's next entry. If that node, cut off,
later signs exactly that value at exactly that seq, the seal becomes valid. A closed voter cannot refuse it, since it cannot tell it from a seal that was certified. `nor_does_one_that_a_liar_has_guessed_and_had_vouched_for`
shows it in the simulator, and is expected to fail. Three fixes would do, and none has been tried:

- Every voter checks every signature before it vouches. That is 600 checks a round at each node, which R4 exists to save.
- Voters check signatures from when they hold a bid, and commit (H5) only four rounds later, when all earlier cuts are dead.
- Hand-overs lapse and are renewed as other seals are, and `submit` returns only once they are dead.
