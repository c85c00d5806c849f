# A new process hid the last claims of a dead one

**Found by** reading, and then by the search of orders in `reserve`.

**How it showed.** A process signed a give-back and died. The entry landed after the next process had read the slot, and before that one's first claims, which carried the older list on. A rival was granted the power in between.
If the rival then dropped the open period and the caller repeated its bid, [1,200 of 1,000 were sold](../what-a-site-may-sell.md#what-is-left). A late mark had [a ledger keep a sale](ledger-keeps-what-was-undone.md) in the same way.

**Cause.** Voters refused only values from before a take (R25), and not claims. And a process signed claims two rounds after its take, while a seal from before it was still live.

**Fix.** Voters refuse late claims too, and a process whose slot has claims signs its first ones three rounds later. So no entry that is merely held up, or whose seal is, can land behind its back.

| Option | Why not |
|---|---|
| Sync each give-back to the folder first | A spare has another folder, and is the likeliest to start while the entry still lives. Each give-back would wait for a disk, which a light site need not have |
| Compare the view that was read with the one that acknowledges the first write | What the process learns must outlast it, and it can die before it has saved that |
| Rivals do not count on a give-back below its slot's take | It holds against liars too. But a site of 0.5.0 would keep back all that it had given back after each restart, and every site would have to write its claims again after each change of the roster |
| No excuse for a period that a rival has dropped | [Every repeat after a restart is refused](../what-a-site-may-sell.md#what-is-left) in a busy market |

These were weighed, and not built.

**Tests.** `no_voter_vouches_for_claims_from_before_a_take`, `a_new_process_signs_claims_only_once_the_last_ones_have_lapsed`.

**Cost.** Up to three more rounds for a process's first call with claims, if its slot has some. A value that waits beside that call waits as long. A site that has written values for three rounds pays nothing.

## What is left

A liar can have the seal renewed, round after round: `known_issue_a_liar_renews_late_claims_until_they_are_hidden`. The gaps of [a value's sweep](opening-undoes-late-entry.md#what-is-left) are here too.
The sweep's poll would find a renewal, but comes after a barrier, which is itself the entry that hides the claims. A poll with no entry needs its own way to be begun, acknowledged and given up after an objection, at each kind of site. That was not built.
