# A demoted voter said that its key was retired

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** After `roster demote`, the log told the operator to stop the node, which should be restarted as a light site.

**Cause.** The node asked only whether its key still votes.

**Fix.** It says that it is now a light site, and what to do.

**Test.** `a_site_that_was_demoted_serves_with_a_new_key` fails without the fix.

**Cost.** None.
