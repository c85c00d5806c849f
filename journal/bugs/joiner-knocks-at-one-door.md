# A joining site waited for hidden voters, and never asked the heirs of those it knew

**Found by** a model tester.

**How it showed.** With seven of ten voters behind NAT, joining took a minute or more. And when one `apply` gave every site a new machine under its old name, the last machine never started.

**Cause.** The site asked one voter at a time, and waited 10 s for each hidden one. It asked only the voters of its own file. The last of those had left in the very change that brought the site, and a retired voter's gateway knew only the keys of its own last roster.

**What failed.** Following the heirs alone. The last old voter showed the site nothing to follow.

**Fix.** Knocks overlap, and the site remembers who answers (`guests/doors.rs`). It also knocks at the voters of any signed roster that it is shown, though only a certificate counts from those. A retired voter shows its successor to the keys that this lists.

**Test.** `joining_is_slow_among_hidden_sites`, `every_site_gets_a_new_machine_by_way_of_the_first`

**Cost.** A waiting site dials one silent voter in each turn besides one that answers, and up to 16 while none answers.

**The rest.** The second test once failed on a busy machine. Retired voters go on answering, and took three turns of four. Each turn now also asks the voter that has named the latest roster. The test is `the_one_voter_that_is_neither_hidden_nor_retired_is_asked_in_every_turn`.
