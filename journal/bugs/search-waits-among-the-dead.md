# A member that was cut off as many died was not found for minutes

**Found by** a model, [by reading](../routes.md). A test of 600 routers then showed it.

**How it showed.** As 150 members died, another was cut off from the writer and from its first seven neighbours. It did not search itself, and was not reached in 300 s.

**Cause.** Only a search's first step was sure, and the rest shared one a second with the dead. Relays were tried from the nearest on, and one cut often takes all of those.

**Fix.** Two steps are sure, and the nearest relays take turns with the furthest.

**Test.** `one_that_is_cut_off_from_the_neighbours_too_is_reached_in_its_second_turn`, which allows 16 s.

**Cost.** Three more small messages for each member that dies.

**Left.** A member that neither of those two relays reaches still waits (`known_issue_one_that_few_relays_reach_waits_among_the_dead`). The writer has a quorum without it.

## The member's own search

Such a member has no quorum, so it searches too, and its probes show the writer the way. But it sought its 590 lost ways at 20 a second, and needed 29 s for a quorum when only ten relays reached it.

**Fix.** While a node lacks a quorum, the first relay that ends one search is tried at once by all the others, within the budget for checks (`Ways::follow`). It then needs 4.35 s, and the writer reaches it by then.

**Test.** `one_that_few_relays_reach_soon_finds_a_quorum_itself`.

**Cost.** One more probe for each lost way. A lying relay that answers first gets all those ways, until their letters show it up.

The expected failure remains, for a member that sends nothing itself.
