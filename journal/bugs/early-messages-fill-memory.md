# A tunnel's early messages had no bound in bytes

**Found by** a model tester, who read it in 0.5.0 and did not run it.

**Cause.** Each end of a tunnel kept up to 63 messages that had overtaken another, whatever their size. A liar could leave one out, and send 63 of the greatest length. Likewise a follower that is fed only the main slots kept cells of any slot until the view's end.

**Fix.** Early messages may take 2 MiB together, as weighed by [the decoder's budget](../decoding-budget.md). Beyond that the tunnel is closed, as at a loss. A cell outside the part ends the subscription at once.

**Tests.** `early_messages_are_kept_only_while_they_take_little_memory` and `a_part_holds_no_cell_of_another_slot_even_for_a_while`.

**Cost.** An early message is encoded and decoded once more, to weigh it. With the largest values, about 30 may overtake one, where 63 could.
