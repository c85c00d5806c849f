# Leads on the clients and the order of updates

Model testers noted these from the code, with no time to show them.

| Lead | Result |
|---|---|
| An earlier agent's steps pass until the new one first publishes, if the scanned seq is its writer | True. [Fixed](bugs/replaced-writer-still-writes.md), as was [a sale between the scan and the opening](bugs/takeover-undoes-sale.md) |
| After a restart from an older view, a running agent's writer is above the slot's seq, and it stops | True. It [opens again](bugs/agent-stops-with-no-successor.md), and [waits before it sells](bugs/disaster-frees-sold-power.md) |
| `verify` ignores unknown keys | True. [Fixed](bugs/verify-unsigned-text.md), and again for [`proof.beyond`](bugs/verify-passes-salvage-text.md) |
| A Rust watch that is read late returns a view that is minutes old | Read only, and not changed. It returns the newest of the 8 MiB that were on their way, and the next call skips ahead. docs/api.md says so, and a watch promises no freshness |
| `Watch::next` parses from the start after each frame | Read only, and not changed. It skips a value without reading it, so the cost goes by slots times frames: some three million steps for the largest view of 600 slots |
| A Rust call that times out leaves its connection in place | True. [Fixed](bugs/dead-connection-kept.md) |
| An update to the empty value has an unknown outcome after a GOAWAY | True. [Fixed](bugs/refused-stream-fails-lines.md) |
| An answer's evidence can be of a later roster than its view | True. [Fixed](bugs/evidence-of-a-later-roster.md) |
| No alert fires if every target has been dropped | True. [Fixed](bugs/no-alert-without-targets.md) |
| An opening is saved twice within one timeout, so an agent on a slow fleet may never open | Read only. The agent now gives it twice the timeout, which no test covers |
| A new key clears a liar's mark, and the low claim that a thief left stays | Read only, and not changed. A thief who signs one low claim is never marked at all, so a robbed site's claim is right only if its agent outlives the theft |
