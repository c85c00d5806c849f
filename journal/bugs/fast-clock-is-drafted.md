# A voter with a very fast clock finishes nothing in a bare quorum (open)

**Found by** simulator seeds 25025 and 25397, which have the least caps, and long delays and wild clocks to the end. Both pass on the code from before [needed thin voters slowed the rounds](needed-thin-voter-is-flooded.md).

**How it showed.** Rounds went on, at about 1.5 s each, and certified a voter's entries. But one of its updates waited for over 60 s. Its clock ran at about nine times the true rate.

**Cause.** Both seeds pass if `Draft::look` does not test the link of a voter in a bare quorum whose round trips have grown. We think that the fast clock fails that test, the fleet slows down for it,
and its certificates then come too late by its own clock to be dated (R17).

**Fix.** None yet. Leaving that test out would undo part of the other fix. **Test.** `a_few_rare_seeds_stall`, which is expected to fail.

**More seeds.** 30425, 32537, 32629, 34373 and 34829 stall too, which makes seven in 15,000. They have the same kind of plan, and 5 of them pass on the earlier code. They were not traced.

**Tried.** Without that test all seven pass, but a bare quorum with one thin link then waits over 15 s in `a_bare_quorum_finds_its_pace_after_one_link_has_become_thin`. That takes no wild clock, so the test stays.
