# Any listener passed for the second site of a pair

**Found by** a model tester, on real processes.

**How it showed.** A node of another cluster ran at the new site's address. `submit` took the change, and nothing was served.

**Cause.** A bare TCP connection counted as the site.

**Fix.** The site's key must finish a handshake there.

**Test.** `a_listener_without_the_key_does_not_pass_for_a_second_site`.

**Cost.** A round trip.
