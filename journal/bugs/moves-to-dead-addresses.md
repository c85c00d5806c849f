# `apply` moved every site to a dead port

**Found by** a model tester, on real processes.

**How it showed.** A host list gave each of four sites a new port. `apply` took all four steps in 2 s and exited 0, and most updates then timed out.

**Cause.** Each step waited only for votes, and a site that is still at its old address votes by dialling out.

**Fix.** The node that takes a move calls the sites that were moved before, and wants a TLS handshake with each one's key. Only one site, or half of f, may be absent. A moved site that passes for hidden is excused if it takes no call at an earlier address, and over f sites are public.

**Tried.** A bare TCP connection, for which any listener passes.

**Test.** `no_further_site_moves_while_one_is_not_at_its_new_address`. An older test moved two of four sites at once, and now starts the first before the second moves.

**Cost.** Up to 3 s for a move, and a handshake with each site that has ever moved.

**The rest.** At first a hidden site was excused only by the number of public sites that stayed. A second model tester showed, on separate hosts, that this let six of ten sites be stranded, and that a truly hidden one blocked good moves. The call at earlier addresses tells the two apart, and a step of `apply` now moves at most half of f. The tests are `a_moved_site_passes_for_hidden_only_if_it_has_left_its_old_address` and `a_step_moves_at_most_half_of_f_sites`.
