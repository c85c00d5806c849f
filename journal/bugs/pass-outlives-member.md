# The operator's pass let a retired site read

**Found by** a model tester, on real processes.

**How it showed.** A compromised site gave the operator another site's challenge. After its retirement it scanned there with the answer.

**Cause.** A pass was bound to no roster, and lasted up to ten minutes.

**Fix.** A challenge covers the number of edits that retire or replace a member, so each of those ends every pass. Other changes do not, since `withdraw` uses one pass on both sides of its own.

**Test.** `only_the_operators_fresh_answer_opens_only_this_nodes_roster`.

**Cost.** A walk over the roster's changes for each challenge. A site that is still a member can borrow a pass as before, and reads only what it could read anyway.

**Still open.** A second model tester sent the operator's command to the site after its retirement, which then borrowed a fresh pass. `site_borrows_operators_pass` shows it.
The command cannot tell whose challenge it has, since it knows no node by its client address. Binding the pass to TLS would fail behind a proxy. A pass's scan could leave the values out, which has not been tried.
