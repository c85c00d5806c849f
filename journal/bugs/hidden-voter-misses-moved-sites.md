# A hidden voter misses the move of all public sites

**Found by** a model tester, on real processes. **It is open.**

**How it shows.** A voter behind NAT is off while every public site moves. It then stays under its old roster, though other hidden members have not moved.

**Cause.** It knows no address at which anybody answers, and nobody can dial it.

**Why no fix.** No packet can pass either way, so only the change could be held back. Refusing to move the last public site while a hidden voter is off would let one dead site block moves.
A moved site cannot keep an address that it has lost. The manual had promised too much, and now says when a node needs a newer file.

**Cost.** The voter serves nothing, and counts among the f, until someone gives it the current `roster.toml` and restarts it. No data is lost. Holding the move back would cost more: one voter that is off would pin a public site to its address.

**Test.** `hidden_voter_misses_moved_sites`, which is expected to fail.
