# Leads on networks

Model testers left these untried. Real nodes ran in network namespaces on one busy machine, once each unless a row says more.

| Lead | Result |
|---|---|
| A name with two addresses is slow on round trips of 1.6 s | Real, and [fixed](bugs/slow-first-try.md) |
| A NAT forgets its flows, at a site without UDP, and drops stale packets in silence | Real, and [fixed](bugs/forgotten-connection.md) |
| Two public members that cannot reach each other never use a relay | Real, and [fixed](bugs/one-path.md). `.ci/checks/networks cut_pair` fails on the old program |
| A tester that promises and cannot dial out, or lies, counts against the node | Still so, by the code. The verdict no longer decides a path, and one dial that arrives has it tested again within 15 s. Meanwhile the margin is too low |
| A node that restarts as public is listed as hidden for 60 s | Real, and [fixed](bugs/restarted-site-stays-hidden.md) |
| A poll block with no public member, at its real size | Held in the simulator: among 150 members, 75 in a row hidden, an update and a scan at every site took 0.15 s |
| A site whose line passes only UDP | Its operations still cannot finish, and no relay helps, since each hop of bulk is TCP. [An attempt](bugs/line-passes-only-udp.md) failed |
| Updates stall when f of f+1 public sites die together | Real, with two causes: [one collector](bugs/one-collector.md), and [dead sources](bugs/dead-public-sites-asked-first.md) |
| Packets of 576 bytes stay after a cut | A full line [no longer brings them](bugs/thin-line-carries-twice.md). After a cut they stay, by the code, for a peer whose connection was new or whose datagrams still passed. It costs about 7% more bytes, and no operation. Trying larger ones again would cost a truly narrow line 4 s each time |
| Sites on one private network count as public | Still so. Operations find a way, but at a public site the margin counts them as relays, which is too hopeful. Counting only outsiders' dials [stalled fleets](bugs/one-path.md) |

## Two margins that stay wrong

**Neighbours make a hidden site public.** A node could leave out testers that have private addresses like its own, whenever those are too few for a quorum. That was not built: the verdict also chooses paths and gives out work, so neighbours would then talk through an outside relay, and all their work would fall to it. A cure needs a second verdict for the margin alone, and a message to carry it.

**A broken promise makes a public site hidden.** A node that has met one peer cannot tell a tester that does not dial from a port that is closed. To demand two promises would leave the sites of a fleet with one public voter public for good.
