# One member's flood of datagrams drowned the others', and bundles were read at any rate

**Found by** a model reading the code ([datagrams](../datagrams.md), [floods](../floods.md)).

**How it showed.** One of four real nodes was replaced by three processes that sent another a million datagrams a second. The kernel dropped 86% of all that came. In 20 s the other three finished 17 updates
where they do about 190, and two timed out. The bundles were only read, not run.

**Cause.** All members share one socket, whose buffer is first come, first served. A path that still answered now and then did not count as silent, so nothing turned to TCP. Bundles and offers counted
against no allowance.

**Fix.** The victim sees the gaps in its peers' nonces, and [both ends then use TCP](lossy-udp.md), where connections are read in turn. Under the same flood, 184 updates finished and none took 0.1 s.
A peer's bundles and offers are read at twice the waves' rate at most, which is twice what all correct peers push together. Beyond that its connection is muted, or its relay is told to drop them.

**Tests.** `a_member_whose_datagrams_a_flood_drowns_is_told_to_take_a_detour`, and `bundles_are_read_at_twice_the_waves_rate_at_most_…`.

**Cost.** A site that raises `tuning.wave_bytes_per_second` to over twice what a peer has, and carries all the waves alone, is held back by that peer.

**Not built.** Dropping a flooder's datagrams before they are opened: the header's sender is unproven, so a stranger could have any member's dropped. A socket for each peer would not hold those whose address changes.

**Left.** The limit is for each peer, so many liars can still fill a link, as any host can that ignores TCP. [floods](../floods.md) says why a tighter or a shared one hurts correct relays first.

**An attempt to show harm.** Two of seven real nodes flooded the rest with polls, shares and entries, in three runs of `stillframe-chaos`. No operation failed, and the longest took 0.3 s. That was on loopback, which they cannot fill.
No node can keep its link from being filled, since a packet has used the link before the node sees who sent it. That needs a filter at the provider's end.
`flood_fills_a_voters_link` tries the best that a node could do. The victim's own firewall drops all of the flooder's packets, and its calls still time out on a link of 1 Mbit/s.
