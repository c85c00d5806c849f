# A client's older update replaced its newer, acknowledged one

**Found by** a model tester, in six ways. A request that had timed out arrived later, from Python or from a command. `update --lines` ended on an older line after a pause of
its node, after a reconnection, and through nginx with no fault at all. Of two overlapping Python calls, the larger won nine times in ten.

**Cause.** The node ordered updates by arrival, and only within one HTTP/2 connection by their beginning. No client said which of its updates was newer unless its caller did.

**Fix.** Each update first takes a ticket: a number from a counter in the node, with a random name for the run of its process. A ticket is issued while its call is under way, so
the order of tickets agrees with real time for all clients, and needs no identity. The node supersedes an update below the highest that it has taken, and refuses one of another
run. An update with no ticket is given one as it arrives. Answers to overlapping requests for tickets come in any order, so a client lets each serve all of its earlier calls.

**Tests.** `python/tests/test_order.py` puts a seeded proxy before a node that restarts and is wiped, and drives it with the Python client, the commands and the agent.
`crates/api/tests/api/tickets.rs` has the node's rules.

**Cost.** Every update of the clients and commands takes one more round trip to its own node, which handles twice as many requests for them. New clients need a node that has
`POST /v1/ticket`. In return, an update to a node that hangs or is no node now fails with no effect, where its outcome was unknown.

**Dropped,** all on paper:

| Option | Why not |
|---|---|
| One ticket for the life of a client | It says nothing about two live clients, so the earlier must be refused and send again. That starves a slow one, and a repeat can pass its own client's later update |
| A counter for each client | It does not order one run of a command against the next, and the node must remember every client |
| The client's clock | Sites boot in 1970 |
| One request for tickets at a time | It keeps the order more simply, but one stuck connection holds up every update |

At first the Rust client sent each update as soon as it had its ticket. The slot was right, but `update --lines` could print a lower seq after a higher one, since an
overtaken line is answered last. Its updates now also leave in order. Each runs as a task, so that a future which is polled once and then left holds up no other.

## An update with no ticket

This stays open (`late_update_replaces_newer_one`). A request that was held up has the same bytes, and arrives at the same time, as one that was just begun. The API promises that the second kind takes effect. These were weighed, and not built:

| Option | Why not |
|---|---|
| Date a request by its connection | Pools and proxies open connections long before they use them, so new updates would be superseded or refused |
| Drop a request whose client has closed | The close can come after the request, and a proxy may never pass it on |
| TCP's timestamps | A segment that is sent again has a new one |
| Require a ticket | The plain `PUT` is part of the API |

The commit "Try redirecting a bare update to a URL with a ticket" answered with a 307. At a real node, the README's `curl` then printed nothing, exited 0 and saved nothing, also with `-f`. Only `-L` worked, and Python's `urllib` raised an error.

A client that closes its connection when it gives up was safe in every run: 30 at a paused node, 30 in which the request and the close came late together, and 4 in which its packets were dropped for a second. The server saw the close first.
