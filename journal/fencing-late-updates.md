# Fencing late updates

The dispatcher is safe only while a site's slot never drops below what the site has sold. Listing what could follow an
unknown outcome turned up a way for it to drop: the abandoned request is still in a socket, the dispatcher claims more on a new
connection and sells, and then the old request arrives and replaces the claim. That is linearizable, since the old update never
returned, so no history check objects. `test_a_late_request_undoes_a_sale_only_without_its_fence` forces it on real nodes, and two
sites then sell 1,200 kW over a 1,000 kW line.

| Option | Why not |
|---|---|
| Wait a while after an unknown outcome | A paused node or a retransmitting link can outlast any wait |
| Never give up on a request | A dispatcher that crashes leaves one behind all the same |
| Stop selling until the old value shows | It may never show |
| Number the values, and have readers ignore older ones | A reader that never saw the newer value cannot tell |
| Compare-and-set on the slot's seq | It works, but the API would have to know which updates the core still holds, and seqs rise by themselves when an entry is signed again |

So a node refuses an update whose fence is not above all that it has taken. That is one number in the API's memory. A view's
round serves as the fence: a node's rounds never fall, so a restarted dispatcher needs neither a disk nor a clock.

## Telemetry in the same slot

That recipe suited a dispatcher that sends one update at a time. A new user put 20 updates a second beside it. With
`fence=view.round` three in four got 409, since five scans a second give five fences. Without fences, telemetry from before a sale
can replace its claim. And updates must overlap, since an acknowledgment takes 100 to 500 ms, so on HTTP/1.1 they overtake each other.

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Take an equal fence | Released programs rely on its refusal: a retry in the same round could be undone by the first try. And telemetry that a claim overtakes still gets 409 |
| Count the fences | Every overtaken update gets 409, and a restarted program does not know the count of the requests that it left behind |
| One HTTP/2 connection | It orders nothing across a reconnection or a restart, and aiohttp has no HTTP/2 |
| The node hands out a token | A dead agent's late request for one would shut out the live agent |
| A round and a count | A round can hold several views, so two lives of an agent could start with one round and never part |
| **A seq and a count** | Chosen: `stamp=WRITER.STEP` |

Seqs rise with each saved update, and no scan shows a lower one, so one acknowledged write gives an agent a name above all its
predecessors'. An overtaken step is no error: a newer update was taken in its place, which is what `superseded` means. It must
still wait until that update is saved. Waiting on the other request's answer fails if its client has left, so the node queues its
newest value again.

## The largest fence

One update with fence 2⁶³−1 shut out every fenced update until the node restarted. A node now refuses a fence above its round, and
a writer above its slot's seq. It scans before it refuses, since a node that has just started knows less than its client.

This breaks programs that used a clock or a counter as the fence, and our own audit was one. A second mark for fences that are
ahead would have kept them working, but the largest fence would still shut them out, and a counter that crosses the round would
lose its protection in silence. A refusal that names stamps is safer.

## A claim dated far ahead

A claim for a later period means "I may have sold everything before it". A restarted dispatcher believed its slot, so one claim for
the far future stopped the site for good. A list of recent periods only moves the problem: some value must mean "I have forgotten
what came before", and a thief can write it. The way out needs a clock. The site's own is not enough, since one that boots in 1970
would drop a real sale. So the agent takes the later of its own clock and the fleet's median.
