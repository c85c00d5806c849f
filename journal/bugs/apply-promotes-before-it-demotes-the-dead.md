# `apply` could not put a follower in a dead voter's place

**Found by** a model tester. One of four voters was down, and the list had it change roles with a follower. The first step made five voters with a quorum of four, and was refused for ever.

**Cause.** `apply` asked who was dead only with `--retire`, and moved only retirements ahead. A demotion was the new way to leave, and had not been given that rule.

**Fix.** It always asks, and every dead voter that loses its vote goes first. A guest now confirms a change that is in force, so `apply` and `submit` are safe to repeat at a node that they have demoted.

**Tests.** `a_host_list_puts_a_follower_in_a_dead_voters_place`, `a_voter_answers_the_submission_of_its_own_demotion`.

**Cost.** While a voter is silent, `apply` waits 4 s for it before it plans.
