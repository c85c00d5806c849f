# The operator's pass let a retired site read

**Found by** a model tester, on real processes.

**How it showed.** A compromised site gave the operator another site's challenge. After its retirement it scanned there with the answer.

**Cause.** A pass was bound to no roster, and lasted up to ten minutes.

**Fix.** A challenge covers the number of edits that retire or replace a member, so each of those ends every pass. Other changes do not, since `withdraw` uses one pass on both sides of its own.

**Test.** `only_the_operators_fresh_answer_opens_only_this_nodes_roster`.

**Cost.** A walk over the roster's changes for each challenge. A site that is still a member can borrow a pass as before, and reads only what it could read anyway.

## A fresh pass after the retirement

A second model tester sent the operator's command to the site after its retirement, which then borrowed a fresh pass, and read values for ten minutes.

**Fix.** The command signs a pass for each request.

- It names the host that was dialled. A node with TLS takes it only if its own certificate has that name. Every port that is not on loopback has TLS.
- It names the method and the path, and a node takes it only once.
- A scan that it opens has a proof and no slots, which is all that `withdraw` needs. Only a change with `--free-from` signs for one scan with slots, to compare that period with the sales.
  At first no pass showed slots, and a model tester found that this switched the comparison off (`a_pass_lets_submit_compare_a_free_period_with_the_sales`).

**Tests.** `site_borrows_operators_pass` showed the bug without the fix, and holds with it. `a_pass_opens_one_request_at_the_host_that_was_dialled_and_shows_no_value` has the three rules on a real node.

**Cost.** A signature for each request. The commands of 0.4.0 need a token at a later node, so upgrade the operator's program first. A node of 0.4.0 is still shown the old pass, which no later node takes.
A proxy that speaks TLS to a node needs its own host in that node's certificate, or else the command needs a token.

**What no fix can reach.** An SSH tunnel or a proxy before a loopback port passes on the very bytes that a false site would, so neither end can tell them apart. Nor can two sites that share a certificate be told apart.
A false site there gets one answer for each of the operator's requests: a status, the fleet's survey, a certificate, or the one scan for a `--free-from`.
