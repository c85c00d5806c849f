# A site that had run `join` could not become the second voter

**Found by** a model tester, who read it in the code. A test on real processes confirmed it.

**How it showed.** `apply` never grew a fleet of one: the node refused the first step, since a pair needs both its sites.

**Cause.** The node looked for its partner among peers that call or answer. A waiting site does neither: it knocks as a guest.

**A fix that lost** counted a knock as a call. A second model tester then took the fleet down in five ways, since a knock does not show that the site can vote:
it had rebooted since `join`, its `data/` was empty, its client port was taken, it ran 0.4.0, or its file was of a larger fleet.

**Fix.** The node shows the submitted roster to that one key when it knocks. The site starts ahead, as if it had been given the file by hand, and passes a voter's checks. Only then is it met, and the change taken.

**Tests.** `a_site_that_waits_becomes_the_second_voter`, `a_site_that_waits_and_could_not_vote_does_not_become_the_second_voter`, `a_site_with_the_file_of_a_larger_fleet_becomes_the_second_voter`.

**Cost.** A waiting site may knock only every 20 s. `apply` waits for that, and a plain `submit` may need repeating. If that change is withdrawn, the site needs the resulting file.

A third tester withdrew such a change, and added the site again. It still ran the withdrawn roster, but its key answered, so the fleet went down.
The node now reads the partner's hello, whose history must agree with the new roster, and forgets a call at each change (`a_site_that_runs_a_withdrawn_roster_does_not_become_the_second_voter`).
