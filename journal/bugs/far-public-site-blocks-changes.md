# A far public site refused to retire a dead one

**Found by** a model tester, on real processes.

**How it showed.** At round trips of 0.8 s, the last live public site said that no member answers a call, at any timeout.

**Cause.** It asked its peers to dial it every 1.5 s, and each request cut the last handshake short. The check also ended after 3 s.

**Fix.** The wait before a peer is asked again begins at 3 s and doubles, and the check may take half of the request's timeout.

**Test.** `far_public_site_blocks_changes`.

**Cost.** A true refusal takes that half too.
