# A site that had run `join` could not become the second voter

**Found by** a model tester, who read it in the code. A test on real processes confirmed it.

**How it showed.** `apply` never grew a fleet of one: the node refused the first step, since a pair needs both its sites.

**Cause.** The node looked for its partner among peers that call or answer. A waiting site does neither: it knocks as a guest.

**Fix.** A knock counts as a call. The node remembers the last 256 callers, so that other waiting sites do not hide that one.

**Test.** `a_site_that_waits_becomes_the_second_voter`.

**Cost.** A call counts for 5 s, and a waiting site may knock only every 20 s. `apply` waits for that, and a plain `submit` may need repeating.
