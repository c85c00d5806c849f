# One large change of the roster takes every light site down

**Found by** a model tester, on real processes with no fault.

**How it showed.** Four voters served 1,000 connected homes. One change of 0.9 MB relabelled them, and from then on every scan at a light site timed out: still all after 190 s, and 55 s after a restart of the voters.
Sending the change once to each takes 15 s. Each home had downloaded it about 11 times. An admission of 15,000 keys did the same. With 0.5 MB it ended after about 25 s, and with 0.3 MB after 10.

**Cause.** A change and its certificate are separate messages, and a gateway gives each seat one message a turn, ranked by the bytes that it has had. So after its megabyte, a guest waits behind every seat that has yet to get one.
It hedges to further voters, which each send the change again, and it drops what it has when a link closes. The new seats keep the line full.

**Fix.** When at most 16 KiB of an answer are left, they leave in the same turn, so the certificate comes with the last change. The gateway says that it is [busy](../fewer-asks.md) meanwhile, so the guest keeps its link.
With the tester's script on real processes, the gateways sent 935 MB, which is one copy for each home, and none of 60 scans failed from 30 s on. That is one run, on eight idle cores.
On a machine with ten times as many busy threads as cores, they had sent only half by then, and the scans still failed. A guest still drops a checked change when its link closes.

**Cost.** A turn can be 16 KiB longer.

**Test.** `homes_are_served_again_soon_after_a_large_change` has the same sizes in the simulator. Before the fix the homes got 2.3 GB in 35 s, and every scan still failed after that.
