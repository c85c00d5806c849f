# A site on a very thin link finishes nothing

**Found by** a model tester. Among 16 nodes, one with 0.13 Mbit/s finishes no scan in 30 s.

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

[Full lines now get no copies by TCP](thin-line-carries-twice.md) for a loss or a short silence, but that is not enough here.

**What worked: both together, and a sponsor.** The starved node falls quiet, all others fall quiet towards it, and it asks one peer for a poll and a whole view over one connection ([guests.md](../../docs/guests.md#a-voter-on-a-thin-link)).
The view becomes its snapshot, so no rule changed. We did not build the other design, in which a guest runs beside the voter and takes only chosen slots. That needs one owner for two kernels, and a second way into the API.

Each row adds to the one above. The figures are the wait of the scan in `slow-link`, one for each seed, on a machine with a load of 100 to 1,400. The limit is 30 s.

| Change | Seconds | What the trace had shown |
|---|---|---|
| The word, the silence and the sponsor, in the core | Fails | The word was out in 3 s. But the router took every way for lost, and its probes went by TCP, with a handshake for each peer |
| No probes to a member that is away, and no dial for the copy of a datagram | 27.5, 27.7 | The proxies still held what 15 peers had written before they heard. The transport also dropped a second message of 16 KB after 3 s in its queue |
| It resets the small messages' connections too, and sizes its pieces by the rate | 19.6, 24.8, 25.8, 27.9 | Peers had dialled again before they heard. Seven sponsors were asked, at a handshake each. TLS joined eight pieces in one record, which outlasted the patience of 5 s |
| It resets again with each word, asks fewer while stale messages arrive, and waits 10 s | 16.4, 19.9, 25.2, 25.9 | In the simulator, nodes whose polls were answered left too. A dead or lying sponsor cost 10 s, and a quorum that needed the node waited for over 10 |
| It leaves only on an unanswered poll, sets its patience by the first answer, and stalled peers call it back | 14.3, 18.1, 18.8, 20.3, and **two fail** | In both it heard no quorum for the last 20 s. In one, healthy nodes' updates timed out too, while all four runs on that machine had waits of 4 s. Not traced |

What is left is the backlog of datagrams in the test's proxies, which takes about two thirds of the link for the whole wait. In the simulator, once that has drained, no operation takes 10 s where a view takes 2.

**Wrong guesses.** We kept the small messages' connections open, so that the word could get out where UDP does not. A reset by the peer does not empty a proxy's buffer, and only the thin end's does.
A node that came back because a quorum needed it left again at once, since an old certificate made it look passed over. It now takes the view first, and leaves only while rounds go on.

**Open.** When a quorum needs such a node, it is back and voting within seconds. The stand-ins' recaps then filled its link, which [has since been fixed](needed-thin-voter-is-flooded.md).
A node at 3 Mbit/s among 600 may still get its polls answered, and then skips the waves and does not go away.

## Attempts on the first calls (open)

Behind a deep queue, a voter with small values keeps up with all the rounds that it sees, though those are seconds old. So it left only after 6.5 s, with both of its queues full.
The figures are the longest call in simulated seconds, over four seeds, as one link of 16 shrinks to 130 kbit/s with a queue of 5 s.

| Change | 20 updates of 2 KiB a second | 2 of 300 bytes |
|---|---|---|
| None | 11.5 to 12.0 | 14.3 to 16.6 |
| Quicker pings while it is behind | 11.5 to 12.0 | 14.3 to 16.6 |
| That, and it spares its uplink while they are late | 11.5 | 13.4 to 16.2 |
| It leaves when pings and polls go unanswered, and rounds end without its vote | 11.5 to 12.0 | 9.2 to 13.5 |
| All those, and half the patience | 12.2 to 13.0 | 7.3 to 10.2 |

None met the timeout, and with the last two a voter that is only mute would leave too. None was kept.
