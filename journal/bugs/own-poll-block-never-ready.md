# A node with its own `poll_block` never got ready

**Found by** a model tester, among 28 real nodes.

**How it showed.** One node had `tuning.poll_block=4`. It served, but was not ready after a minute.

**Cause.** The setting decides how polls are split into blocks, on which all members must agree. Where the roster named no value, a node used its own, with only a warning.

**Fix.** Only the roster's value counts. A node's own is ignored, with a warning.

**Test.** `a_node_cannot_set_its_own_poll_block`.

**Cost.** A fleet that sets it in every `node.toml` must first move it to the roster, with `roster set`.
