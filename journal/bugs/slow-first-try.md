# On a slow link, each dial of a name with two addresses gave up the good one

**Found by** a model tester, as a lead.

**How it showed.** With round trips of 1.6 s, an update and a scan after an idle minute took 15.9 s if names had a second, dead address, and 10.1 s if not.

**Cause.** While a name had untried addresses, a handshake had 1.5 s, which is less than one such round trip.

**Fix.** It also has three times what the last dial of that peer took to connect. The same run takes 10.2 s. Each figure is from one run of four real nodes.

**Test.** `a_first_try_on_a_slow_link_has_time_for_its_handshake`.

**Cost.** On a slow link, an address that takes connections and never speaks holds a dial for longer. A process's first dial of a peer may still be given up before it connects.
