# Liars' late echoes slowed the search for every other member

**Found by** a model tester, by reading. A test of 600 routers then showed it.

**How it showed.** Three liars left a node's datagrams unanswered, and returned its probes 2 s late. A correct member that was then cut off from that node was reached after 9.3 s, in place of 1.3.

**Cause.** Every way's patience and gaps grew by twice the median of the recent echoes. Sound direct ways are never probed, so the liars' echoes were the only ones.

**Fix.** A way takes on that lateness only as far as its own echoes, or those of over f ways, bear it out.

**Test.** `liars_late_echoes_delay_no_search_for_another_member`.

**Cost.** With at most f late ways, the others are probed at the usual rate.

**Left.** A lying relay that carries over f ways can still make them all late. They are then raced against other relays.
