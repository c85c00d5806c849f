# A key that had been replaced or retired wrote after `submit` had returned

A model tester found it with the lies `pocket` and `relapse`, and suspected from the code that it needs no liar. It does not.

**How it showed.** A slot got a new key, and `submit` returned. A client then wrote at the old node, which was cut off, and every node's scans came to show that value.

**Cause.** A voter that had closed went on vouching for new cuts. With the old node and the liar it sealed the entry, and the three made a second hand-over, which the new roster joins however late (H3).
With three of six sites retired, those and one lagging member do the same with no lie.

**Fix.** A closed voter vouches only for renewals (H1). A hand-over has a quorum of closed voters, so no new cut is sealed once one exists. A hand-over needs no cut, since closed voters vote without one.

**Tests.** `crates/sim/tests/traces/retirements.rs` has the six sites. In the model check, `a_roster_that_has_ended_takes_no_later_entry` and `walks_to_the_end_of_a_roster` check in every state that no hand-over has an
entry that was signed after the first, and that the correct members can still make one by themselves.

**Cost.** An update that is not sealed when a roster closes waits for the next roster, as most did already.

## The second way: a guess

**How it showed.** A voucher checks no other owner's signature (R3). So before the roster closed, a liar could have a quorum vouch for a guess at the old key's next entry. A steady battery's is easy to guess.
If that node, cut off, later signed that value at that seq, the seal became valid. A closed voter cannot refuse it, since it cannot tell it from a seal that was certified. The model that made the first fix found this.

**Fix (H10).** A voter that holds a bid checks every signature before it vouches. It commits only when it has seen a valid seal of each batch that it vouched for before, or a certificate four rounds past that cut, and past all that an earlier life can have signed.
It asks for those rounds. So when a decision exists, every cut that a quorum vouched for unchecked is valid already, or dead. It holds for every change, since a site that is cut off may miss one change and be retired by the next.

**Tests.** `nor_does_one_that_a_liar_has_guessed_and_had_vouched_for` and `no_one_who_holds_a_bid_vouches_for_a_guess` in `retirements.rs`. On the real kernel, `nor_one_that_the_liar_has_guessed` visits 117,538 states, and
fails under the weakening `commit-too-soon`. Its owner signs only after the hand-over. `a_guess_that_comes_true_at_any_time`, on request, lifts that limit, and passes in 9,568,952 states. A single call in `misuse.rs` catches `vouch-for-a-guess`. `walks_to_a_choice` adds crashes, and checks that the correct members can always commit by themselves.

**Cost.** During a change each node checks every entry's signature. If a cut was never sealed, or a member has just started, the change takes up to five more rounds, in which the fleet serves. No stored format changed.

**Two stalls that the first try made.** It always waited five rounds. A model tester found that `submit` then took 6 s on round trips of 300 ms, and missed its default timeout. `a_change_waits_for_no_round_when_every_cut_has_been_sealed` shows the cure.

And a store from before H5 may be closed with no decision. If half were, the rest had no quorum for their five rounds. Such a member now says that it has closed (`Note::Closed`),
and more than f of those close the rest. With at most f of them, the rest need a quorum of their own.

**Ways not taken.**

- Every voter always checks every signature. That is 600 checks a round at each node, which R4 exists to save.
- Hand-overs lapse and are renewed as other seals are. A renewal needs all values, which a hand-over may lack, and released logs hold hand-overs of any age.
- Waiting after the decision and not before it. Those who close first then leave the rest no quorum for their rounds.
- A search in which members may bid and sign in any round did not end in 100 s. Later bids give the liar nothing, so the searches leave them out.
