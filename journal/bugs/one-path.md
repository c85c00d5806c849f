# A message had one path, chosen by a guess, and a wrong guess stalled the fleet

**Found by** model testers, with real nodes behind the kernel's NAT.

**How it showed.** With a quorum in touch, operations failed for up to a minute, or for good, when:

- sites on one private network took themselves for public;
- a site moved behind a NAT, or had its port opened;
- the last public site stopped, though the hidden ones could dial each other, or a public site started late;
- relays were dead and the hidden sites had no UDP, or relays reached only one of two hidden sites.

**Cause.** The verdict on who is hidden decided whether a message went directly or through a relay, and a relay was drawn by the sender's own links alone.
Nothing looked at what arrived. [nat](../nat.md) said that a wrong verdict costs only speed. It cost progress.

**Fix.** `nat/ways.rs` keeps a way for each peer and lane, and verdicts only choose the first. A way that the transport cannot vouch for is probed while it is in use, and
one that gives no echo is replaced by the first that does ([the rules](../../docs/dev/spec.md#hidden-members)). Only probes are added, never copies of messages, and they
have budgets for the whole node, so a fleet that is starting makes no [storm](../blackouts.md). A calm public fleet sends none.

The verdicts also follow a change sooner. A hidden node asks one peer to dial it every 10 s. A public one tests itself when the network breaks an open connection, or when
a peer begins to see its datagrams come from another address. A member that the roster moves is forgotten. Any node that cannot dial a live peer asks to be dialled.

**Tests.** `crates/sim/tests/nat/ways.rs` has each case, and the budget. Five of the nine fail with only the search taken out. The others are served by leaving a dead relay, or by the way that a peer was heard.
`.ci/checks/networks cut_pair` has real nodes.

**Cost.** The router's messages changed. A relayed pair adds a probe a second in each lane that it uses, as does a pair without UDP for its small messages. A node sends up to 60 probes a
second in search of members that are dead. A hidden site's scouting takes about 100 MB a month, by reckoning. At 100 simulated sites, 66 of them hidden, the p99s are as they were.

**A first version made a storm,** which a model tester saw. Every first connection for bulk was probed, and on busy processors the late echoes set off searches. A start of 100 real nodes on two cores took
11 to 19 s in place of 9 to 10, with 100 connections a node in place of 38. A way for bulk is now probed only when its dial fails or gets no answer from the kernel, and those figures are as they were. With no UDP, such a start
has 3,400 probes and echoes a node, and takes as long as before.

Probes also fed a full network: among 40 real nodes on a busy machine, 26 of them hidden, a router sent five times the messages that it had before. Gaps and patience now follow the median of the last 5 s of echoes.
In `a_network_that_has_become_slow_for_all_…` that cut 12,500 forwarded probes and echoes to under 3,000. The real routers still send over twice as many as before, at the same rate of rounds. A lying relay could stretch that median, so a slow relay is raced against the others.

**Not built.** Sending a message by several ways at once makes work when the fleet is late. Taking the way by which a peer was last heard trusts a relay that carries one direction, or
replays: it only draws a probe.

**Undone.** For a while, members whose private addresses differed only in the last byte did not test each other, unless all were such. A model tester found two faults in that. Fifteen sites on one network
all counted as hidden because of one far outsider, sent everything through it, and timed out with no fault. And when one site moved off a network, the rest were still asked to dial but their dials no longer counted, so
all were hidden until they restarted. Neighbours test each other again (`crates/sim/tests/nat/neighbours.rs`). That costs only a hopeful margin, since a way that fails is replaced.

**A second attempt failed.** The commit "Try asking only outsiders to dial a site whose neighbours are no quorum" spared a network that is a quorum by itself, and `known_issue_neighbours_make_a_hidden_site_public` held.
But in `cargo test -p stillframe-sim --test nat liars_outside`, two liars outside then hid a site that every correct one could dial, which they cannot do today. They can do so to the whole network, and leave the fleet no correct relay.
Not built: a margin that leaves private addresses out. It would be too low for good wherever a tunnel joins such networks.

**Left.** Sites on one private network count as public if their neighbours outvote the outsiders, so the margin is too hopeful there. A way has one relay at most.
