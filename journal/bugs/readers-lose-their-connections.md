# A node closed connections that were being read

**Found by** a model tester, in three ways. Of 96 grants with receipts of 2 MB over 100 Mbit/s, the Rust client lost 32 to 77 if they came 50 ms apart, and the Python client 21 if they came at once. Of 500 or 1,200 scans by `curl`, 9 to 71% were cut short.

| Cause | Fix |
|---|---|
| Each answer that waited was charged for its whole view, though views share nearly all their values | `held_views.rs` counts a view only for what the one before it lacks. A waiting answer keeps no encoded copy. If views truly pass 32 MiB, a scan that would have to wait is refused |
| HTTP/1.1 had no line, so hundreds of answers were begun at once | One address's connections share a line of 16. Those that have taken a large answer have a line apart, and an answer that is not read for 300 ms counts no more |
| A connection was stuck if the kernel had taken no chunk for a second, as happens to any of 96 on one link | The ledger asks the kernel whether bytes are still being acknowledged, or are being sent again |

Both cases with receipts now hold. They were run with all three fixes, and not with each alone.

**Not chosen.** One line for the whole node would let one host's slow readers hold up every other's scans.

**Cost.** While memory is short, a new HTTP/1.1 connection can wait about 450 ms behind connections from its own address that do not read or [read slowly](slow-readers-hold-up-a-neighbour.md).

**What is left.** A crowd of hundreds of HTTP/2 connections, or one from hundreds of addresses, shares no line, and can still pass the cap. A reader that gets no processor for a second counts as stuck.

**Tests.** `crowds::four_hundred_connections_that_read_each_get_a_whole_view`, `views_that_wait_are_charged_once_for_the_values_that_they_share` and `scans_whose_views_do_not_fit_are_refused_and_keep_their_connection`. Only the tester's script covers the question to the kernel.
