# One large change of the roster takes every light site down

**Found by** a model tester, on real processes with no fault.

**How it showed.** Four voters served 1,000 connected homes. One change of 0.9 MB relabelled them, and from then on every scan at a light site timed out: still all after 190 s, and 55 s after a restart of the voters.
Sending the change once to each takes 15 s. Each home had downloaded it about 11 times. An admission of 15,000 keys did the same. With 0.5 MB it ended after about 25 s, and with 0.3 MB after 10.

**Cause,** by reading. A change and its certificate are separate messages, and a gateway gives each seat one message a turn, ranked by the bytes that it has had. So after its megabyte, a guest waits behind every seat that has yet to get one.
It hedges to further voters, which each send the change again, and it drops what it has when a link closes. The new seats keep the line full.

**Fix.** None: this is open, and none was tried. A gateway could send both messages in one turn, and a guest could keep a change that it has checked when its link closes.

**Test.** `known_issue_a_large_change_jams_the_gateways` has the same sizes in the simulator. The homes get 2.3 GB in 35 s, where 0.9 would do, and every scan still fails after that. A change of 60 KB fails none.
