# A member that had missed over 1 MiB of changes never caught up

**Found by** a model tester, on real processes. The docs had given it as a limit.

**How it showed.** Every other key had been replaced, so the site had no link. It stayed at roster 0 of 46.

**Cause.** A visit carried every missed change in one frame.

**Fix.** A visit carries at most 128 KiB. The node checks each part against the operator's key and holds it in memory, and its hello says how far it has come, so the next visit of any member carries on.

**Test.** `a_site_that_knows_no_member_catches_up_on_a_history_of_any_length`.

**Cost.** A field in the hello. Each 128 KiB takes a visit, about a second.

**Not used.** Many frames in one visit: it must end in 10 s, which a thin link would never meet.
