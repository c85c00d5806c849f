# A reload just after the start killed the node

A model tester found it.

**How it showed.** SIGHUP as soon as `READY=1` had been sent killed the node in 45 of 45 starts, and SIGTERM gave no exit 0.

**Cause.** The thread that serves clients installed the handlers, and it starts last: after the ports listen, and after systemd has been told.

**Fix.** That thread's runtime and its handlers are made first of all, and handed to it. A signal that comes in between waits.

**Test.** `a_signal_that_comes_as_the_node_starts_waits_for_it`, in `tests/cluster/systemd.rs`. It holds the start at its first sync, so it has no race.

**Cost.** A start that hangs on its disk now takes SIGKILL to end.
