# What a peer's, a guest's or a client's bytes can reach

Any panic ends a node. So a model listed the assertions, `unwrap`s, `expect`s, indexes, slices and divisions by a pattern search, and read the code around those whose operands can come from outside.

| Code | How it was covered |
|---|---|
| `kernel`, `core` | An earlier reading, and now [the mutating liar](mutating-liar.md), in a build that panics on overflow too |
| `core`: `nat` | Read, and `no_changed_message_stops_a_router` |
| `reserve` | `claims`, `room`, `queue`, `dropped`, `tally` and `desk` were read. The liar writes changed claims, which a new key then takes over |
| `node` | Greetings, visits, twins' cards, datagrams and their handshakes, surveys, allowances and guests' frames were read |
| `api` | Queries, bodies, stamps, tickets, floors, choices of slots, `since`, tokens of values sent ahead, HTTP/2 frames, reservations and submitted changes were read |

No panic was found. The bookkeeping of connections in `api` and `node` was only listed, since its keys are the node's own. Libraries were not read.

One guard had a gap. The decoder refuses the notes in which a transport says whom it has met, but let them pass inside an envelope. The site ignores such a note from a peer, so no harm came of it.
The decoder now looks inside (`no_peer_can_say_whom_a_node_has_met`), and the liar puts any message in an envelope.
