# One observer made voters exit

**Found by** a model tester. An observer connected again and again and read its answers slowly. Two voters ran out of open files within 30 s, and could not write their logs.

**Cause.** A seat that had given way kept its socket and its unsent answers for up to 10 s a write, and no cap counted those. The division of open files left the gateway out.

**Fix.** A socket closes with its seat, and the gateway counts its tasks, each of which holds one. `files.rs` divides the process's limit among all callers, after it has set aside those for members and the disk.

**Cost.** A node needs 8,192 files besides its members' to take all 1,024 guests. With the 2,048 that the manual used to ask for, it takes about 420.

**Test.** `a_seat_that_has_given_way_keeps_no_socket_for_its_unread_answers`, `all_shares_together_leave_room_for_the_members_and_the_disk`
