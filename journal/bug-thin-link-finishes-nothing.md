# A site on a very thin link finishes nothing

**Found by** a model tester. Among 16 nodes, one with 0.13 Mbit/s finishes no scan in 30 s. **This is open**, as `slow_link`.

**Cause.** Its link carries 16 KB a second. Skipping the waves sheds only bundles, and the rounds' cuts, shares, seals and certificates come to about 100 KB a second, as datagrams that nothing slows.
Answers to its polls queue behind those. Few pongs get through, so its waits stay at milliseconds, and it asks five peers for the same values. With real processes it does not even skip, since
that takes stale bundles, and none arrives.

**A failed attempt.** A node that had been three rounds behind for 3 s with no rise called itself starved. It skipped, reckoned with a queue of 2 s, and told every member, which then left it out of
the rounds' messages but for one certificate in 16. In the simulator (`measure -n 16 --regions 1 --slow-link-mbit 0.13 --span 60s --drain 40s`) it then got a view every 4 to 9 s, and every operation
finished within 31 s, where none had. With real processes nothing changed. Its word took up to 9 s to get out, and what had been sent by then was still arriving 20 s later. The simulator's links drop
what would queue for over 5 s, and the test's proxies keep far more. It was not kept.

**What to try.** The senders must notice within a second or two, which takes a window on the datagrams to each peer.
