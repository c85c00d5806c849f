# Cutters repeated a refused cut for as long again as an outage had lasted

A model tester found it with the lie `recant`.

**How it showed.** After an outage of 30 s, with the liar dead, no update finished for 22 to 27 s more.

**Cause.** A cutter met one objection a round at once. The liar used that up with a plea, and then equivocated, so that voters refused every cut. A flawed cut was otherwise replaced only when the number of its repeats was a power of two.

**Fix.** A cutter meets every objection, at gaps that double up to four steps, and never repeats a flawed cut. What kept liars from making it begin again for ever is now a count: each peer may raise a slot's plea once a round, and each liar can be convicted once.

**Tests.** `a_cut_is_replaced_for_a_plea_and_again_for_its_owners_equivocation` and `a_liar_that_pleads_ever_higher_makes_no_cutter_begin_again_and_again`, in `crates/sim/tests/stalls/outages.rs`.

**Cost.** In a round of a liar's run that has no seal yet, each liar can cost a cutter one more cut.
