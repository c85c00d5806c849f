# R17's clock stopped while a machine was suspended

**Found by** a model that read the code. The node's time came from `Instant`, which is `CLOCK_MONOTONIC` and stands still in a suspend. A node that signed or polled, slept, and then got
a certificate would have taken it for timely, though it might rest on [a forgotten vote](forgotten-vote.md).

**Fix.** The core, the read path and the shared answer of `/readyz` run on `CLOCK_BOOTTIME`. The driver reads it after each message has arrived, and not once a turn, since a pause can fall within a turn.
The transport's timeouts and the sleeps still use `Instant`: after a suspend they end late, which costs only time.

**The test** cannot suspend its machine. It runs itself again in a time namespace whose boot clock alone is an hour ahead, which is how the clocks read after a suspend.

**Rejected.** Following the wall clock's jumps too, for a hypervisor that hides a pause from the guest. A wrong jump forward would cut short the 6 s that a restored member must wait,
and the guest's wall clock is set only some time after it wakes.
