# A site on a very thin link finishes nothing

**Found by** a model tester. Among 16 nodes, one with 0.13 Mbit/s finishes no scan in 30 s. **This is open**, as `slow_link`.

**Cause.** Its link carries 16 KB a second. Skipping the waves sheds only bundles, and the rounds' cuts, shares, seals and certificates come to about 100 KB a second, as datagrams that nothing slows.
Answers to its polls queue behind those. Few pongs get through, so its waits stay at milliseconds, and it asks five peers for the same values. With real processes it does not even skip, since
that takes stale bundles, and none arrives.

**A failed attempt.** A node that had been three rounds behind for 3 s with no rise called itself starved. It skipped, reckoned with a queue of 2 s, and told every member, which then left it out of
the rounds' messages but for one certificate in 16. In the simulator (`measure -n 16 --regions 1 --slow-link-mbit 0.13 --span 60s --drain 40s`) it then got a view every 4 to 9 s, and every operation
finished within 31 s, where none had. With real processes nothing changed. Its word took up to 9 s to get out, and what had been sent by then was still arriving 20 s later. The simulator's links drop
what would queue for over 5 s, and the test's proxies keep far more. It was not kept.

**A second, at the senders.** A peer whose connection had queued or held unsent bytes got no bundles, cuts, seals or shares for 15 s, one certificate in 16 and one question in 8. `slow-link` still failed. So did a
real line of 130 kbit/s with a queue of 0.6 s, where nothing finished in 45 s, as in 0.2.0. That line dropped 2,700 to 3,800 packets in place of 9,500, but still over a third, which leaves TCP nothing.
The slow site itself went on sending nearly a full line of shares, polls, recaps and bundles. It was not kept. It would also starve a slow site that a quorum needs, which the transport cannot know.

[Full lines now get no copies by TCP](bug-thin-line-carries-twice.md) for a loss or a short silence, but that is not enough here.

**What to try.** Both attempts together, in the core: the starved node falls quiet but for one fetch and one poll, and senders need its credit, renewed every few rounds, to send it anything unasked while rounds go on without it.
