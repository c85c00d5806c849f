# A proxy's 413 was taken for an unknown outcome

**Found by** a model tester. Behind nginx, the MQTT bridge never shortened its value, and all topics froze.

**Cause.** The clients believed no error that was not the node's JSON.

**Fix.** Both take any 413 for `value_too_large`, since the node cannot have had the whole value.

**Tests.** `a_value_that_is_too_large_for_a_proxy_is_refused`, in Rust and in Python.

**Cost.** None is known.
