# A new agent 60 ms from its node never took over from a running one

**Found by** a model tester. The new agent got 102 refusals in 20 s, and the old one ran on.

**Cause.** The node refuses an opening whose ticket is below that of a step it has taken, since a late opening that was given up on must not shut a writer out. A ticket is a round trip old
when it comes back, and an agent writes every 50 ms.

**Fix.** After such a refusal, steps wait for 2 s or until an opening is taken. A client that is still there comes again in the gap. One that has gone delays the writer, and shuts no one out.

**Test.** `steps_leave_a_gap_for_an_opening_that_they_have_passed`.

**A bug of this fix,** found by a second model tester. A step with no ticket was dated after its wait in the gap, and replaced a newer update that had been acknowledged meanwhile. The same held for any
update with no ticket that waited for a scan. All are now dated as they arrive (`an_update_with_no_ticket_is_as_old_as_its_arrival_though_it_has_waited`).

**That was incomplete,** as a third model tester found. An update still waited for its turn on its HTTP/2 connection before it was dated, so the second of two steps in the gap replaced a newer update.
It is now dated once its body is read, and first dates those before it on the connection, so it need not wait for their bodies either
(`an_update_that_waits_behind_another_on_its_connection_is_as_old_as_its_arrival`, `a_slow_body_neither_passes_the_next_on_its_connection_nor_makes_it_newer`).
What the node has not read cannot be dated: a pipelined HTTP/1.1 request, or one in the socket of a paused node. Those need tickets.

**The gap also held up the opening** if it shared the steps' connection, as behind a proxy. The steps went first, and one with a later ticket had it refused again. The same tester suspected this.
A step that waits in the gap now gives up its turn (`steps_that_wait_in_the_gap_let_an_opening_pass_on_their_own_connection`).

**Cost.** A late opening that was given up on holds the writer's updates up for 2 s.

**A client whose scan and ticket took over 2 s** still never got in. The gap now doubles, up to 32 s, for each refused opening that began after the last was refused
(`the_gap_doubles_for_an_opening_that_has_come_again_too_late`). A client that keeps giving up holds the writer up for that long.

**Left.** A late opening holds the writer up (`late_opening_holds_up_the_writer`). The commit "Try to take an opening with keep whatever its ticket" needed no gap. In that test the writer's next step then got 409 `fenced` in place of one timeout, so a program that had given up shut out the one that runs. It was reverted.
