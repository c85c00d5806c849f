# `apply` moved every site to a dead port

**Found by** a model tester, on real processes.

**How it showed.** A host list gave each of four sites a new port. `apply` took all four steps in 2 s and exited 0, and most updates then timed out.

**Cause.** Each step waited only for votes, and a site that is still at its old address votes by dialling out.

**Fix.** The node that takes a move calls the sites that were moved before, and wants a TLS handshake with each one's key. Only one site, or half of f, may be absent. A moved site that passes for hidden is excused only while over f public sites stay.

**Tried.** A bare TCP connection, for which any listener passes.

**Test.** `no_further_site_moves_while_one_is_not_at_its_new_address`. An older test moved two of four sites at once, and now starts the first before the second moves.

**Cost.** Up to 3 s for a move, and a handshake with each site that has ever moved.
