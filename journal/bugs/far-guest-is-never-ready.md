# An idle guest on a far link was never ready

**Found by** a model tester. With all sites 500 ms apart, every probe of an idle follower's or light site's `/readyz` got `no_quorum`, while its scans and updates succeeded. 0.5.0 did so too.

**Cause.** The probe began a poll, waited one second for it, and then called that very poll late.

**Fix.** The wait is twice what the last poll took, from 1 to 4 s.

**A regression.** The client port still gave up on any status after 2 s. So at round trips of a second, the first fix cost a guest its `/v1/status` too, as a second model tester found. The port now allows for the poll.

**Cost.** After a slow poll, a status in an outage takes up to 4 s, where it took 1.

**Tests.** `far_guest_is_never_ready` and `far_guest_gives_no_status`.
