# A member that had missed over 1 MiB of changes never caught up

**Found by** a model tester, on real processes. The docs had given it as a limit.

**How it showed.** Every other key had been replaced, so the site had no link. It stayed at roster 0 of 46.

**Cause.** A visit carried every missed change in one frame.

**Fix.** A visit carries at most 128 KiB. The node checks each part against the operator's key and holds it in memory, and its hello says how far it has come, so the next visit of any member carries on.

**Test.** `a_site_that_knows_no_member_catches_up_on_a_history_of_any_length`.

**Cost.** A field in the hello. Each 128 KiB takes a visit, about a second.

A model tester then found that it never crossed a link of 0.5 Mbit/s. Each member sent the same part by several connections at once, which shared the link,
so each was cut off after 10 s and began again. Now a part has 32 KiB, a member sends it by one connection at a time, and a visit goes on while bytes arrive.
The tester's 360 KB cross that link, and the site serves, in a run that takes 23 s in all. The tests are `a_member_sends_a_latecomer_its_changes_by_one_connection_at_a_time` and `a_visit_is_cut_off_only_once_nothing_arrives`.
A long history now takes four times the visits, and the link still carries each part once for every member that dials.

**Not used.** Letting the site ask only one visitor at a time: it cannot tell a member from a stranger, who could keep that turn.
