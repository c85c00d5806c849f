# `apply` swapped a fleet for sites that nobody could dial

**Found by** a model tester, on real processes.

**How it showed.** `apply --retire` replaced four sites by four whose firewalls were closed. One fleet in three then served nothing, with every node running.

**Cause.** A change had to keep a public site, but went by the status. That calls a site public until the site has found out otherwise.

**Fix.** A change that retires, moves or re-keys a voter is taken only once the key of a site that stays has answered a fresh call at its address.

A second tester submitted through a site whose firewall had just closed, and its call to itself counted. Now the node counts itself only once a peer has dialled it, which it asks for.

**Test.** `last_public_site_is_retired`, in `tests/open`.

**Cost.** One handshake for such a change. It must end within half of the timeout, and 3 s at most.
