# A tunnel's early messages had no bound in bytes

**Found by** a model tester, who read it in 0.5.0 and did not run it.

**Cause.** Each end of a tunnel kept up to 63 messages that had overtaken another, whatever their size. A liar could leave one out, and send 63 of the greatest length. Likewise a follower that is fed only the main slots kept cells of any slot until the view's end. And a voter that was closing its roster kept 64 messages of the next by their length on the wire, which could take 115 MB.

**Fix.** Early messages may take 2 MiB together, as weighed by [the decoder's budget](../decoding-budget.md). Beyond that the tunnel is closed, as at a loss. A cell outside the part ends the subscription at once. The next roster's messages are weighed too.

**Tests.** `early_messages_are_kept_only_while_they_take_little_memory`, `a_short_message_that_is_large_in_memory_is_not_kept_for_the_next_roster` and `a_part_holds_no_cell_of_another_slot_even_for_a_while`.

**Cost.** An early message is encoded and decoded once more, to weigh it. With the largest values, about 30 may overtake one, where 63 could.
