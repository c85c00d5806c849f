# Leads on the connectors

A model tester noted these from the code, with no time to show them.

| Lead | Result |
|---|---|
| After 100 topics that are too large, no further one is named | True. [Fixed](bugs/mqtt-frozen-topic.md) |
| A topic goes back from a write that timed out, if its next message does not fit | True. [Fixed](bugs/mqtt-goes-back-after-two-failures.md) |
| A flood starves the slot's writer | Not seen since the listener yields. With the bridge on one core, and 777,000 messages of 12 KB in 20 s, of which the broker dropped some, the outer time was at most 1.1 s old |
| `#` matches `$SYS` topics, and a shared filter matches nothing | True. [Fixed](bugs/mqtt-shared-filter.md) |
| The bridge exits if the site's clock is not yet set | True. [Fixed](bugs/mqtt-exits-before-clock-is-set.md) |
| Evidence can be out of order, so `verify` refuses a true proof | True. [Fixed](bugs/evidence-out-of-order.md) |
| A hung TLS handshake blocks every call of a Rust client | True. [Fixed](bugs/hung-handshake-blocks-client.md) |
| Cleared topics never leave the slot | True. [Fixed](bugs/mqtt-cleared-topics-fill-slot.md) |
