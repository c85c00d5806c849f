# Takes and claims under test

**Problem.** [Wire version 9](wire-9.md) changed how every site writes. A model tester who wrote none of it tried to break it on real processes, and read its rules against the code.

## What was tried

| Case | Result |
|---|---|
| Three copies of a voter and of a light site update and reserve at once, with kills, pauses, cuts, lost and swapped disks, and changes of the roster | No grant erased, no update lost, no seq with two values, and one copy always went on. It is now `copies_write_and_sell_under_faults`. On 0.4.1 all copies of a site stopped |
| The same with three copies of a follower | The same, in three runs of 100 s |
| 8 to 9, back to 8 and to 9 again, with sellers that are off, a voter left behind, and guests that stay on 0.4.1 | Every grant still counted at the end. 0.4.1 counts a seller whose value still points at its full rating, and refuses that site's own claims as `lying` until it has run once on the new program |
| Guests of 0.4.1 under version 9 | Their scans time out, and blame the quorum. A light site's updates still succeed, with no take. They recover by themselves when the fleet goes back |
| A restart from 1, 2 or 3 of 7 disks, after a blackout among takes and sales | Lost slots had no value, neither a take nor a claim cleared the mark, and proofs and receipts verified |
| A light site with a gap of 3.2 s or 6 s | Its first update after a start or a change took 0.5 to 0.8 s, against 0.1 to 0.2 s on 0.4.1. No call failed |
| Two of four voters with nowhere lasting to write, in the middle of a roll | A node of this release refuses the change and names them. One of 0.4.1 cannot know, and takes it. The fleet then waits until they have the file |
| A liar that signs two takes for every seq (`tie`) | No wrong answer. See below for its cost |

## What showed

**Equal folders went by the wall clock alone.** A folder's take had become the title of both its copies, in place of their ages. So a standby with a slow clock stopped the original that had begun 10 s before it, which 0.4.1 did not.
A card has room for one title, and peers of version 8 hand back no more. So beside a signed title, the card's start time now packs the age with the clock's low bits.

**A restored disk voided early tickets.** The audit's `shape` failed at 16 nodes, with two answers of `stale_ticket` and no standby. A folder's old note makes its own later process look like another folder's (R24), and nothing can tell the two apart.
So the values that wait must still be dropped. But a ticket from before that is now treated like one that has lapsed: a later value supersedes its update, and otherwise it is refused.
An update with no ticket got `stale_ticket` too, if it had arrived just before. It now gets `writer_forgotten` if it has a stamp, and otherwise 503. `restored_disk_voids_early_tickets` shows the first case. The second has no test of its own.

**A take that never landed still outranks the holder.** A standby signs a take while it is cut off, and restarts later. The holder then stops, though the standby writes nothing. That stays: the take may yet land and stop the holder, so if the standby gave way, both could stop.
With the holder's line delayed by 0 to 400 ms, just one stopped in 8 of 8 runs. The runbook now says which.

**A liar's ties are never punished.** These are updates' p99 in `stillframe-sim measure --link-mbit 1000 --wire-version 9`, in one run each. Scans' p99 was 27 to 35 ms throughout.

| Voters | Liars | `equivocate` | `tie` |
|---|---|---|---|
| 100 | 1 | 169 ms | 222 ms |
| 100 | 33 | 168 ms | 242 ms |
| 600 | 1 | 236 ms | 235 ms |

The guess was that 600 voters would all fetch each batch's list from its cutter. In that run of 1 s it did not show. A penalty would need a new kind of proof, so there is none.

**A call at the very end of a light site's gap gets 504, not 429.** It is let in with no time left for its round. 0.4.1 does the same. It was [mended later](bugs/gap-leaves-no-time.md).

## A second reading of the changed checks

| Check | Verdict |
|---|---|
| The model tests of tags | Replaced by a stricter one: only the signature convinces. The other two tested what is deleted |
| Under 15 signatures for a light entry | It cannot hold once every voter checks. 45 to 56 among 49 voters bounds both sides |
| A copy waits 3 s | Kept for version 8. Under version 9 the rest of the test runs, and the model check covers the take |
| `--version`, `Speak only`, the make-believe release's numbers | As strict |
| Updates that were added before two tests, to take the slots | Set-up only |
| `light_copies_update_in_turn` lets each copy's update fail once | The verdict is unchanged: exactly one stops |
| The simulator's chain of ballots does not compare weights across rosters with takes | Weights no longer order those. The views themselves are still compared, and now a later roster's must cover an earlier one's |
| A guest that can write nowhere loses a mark | Replaced by two scripts, in which a guest waits for a quorum and shows no mark of one voter |
| A restart keeps an effect without its cause | As strict for the new rule: the slot must be both listed and without a value. The script now forces its case |
| A read-only folder serves an earlier roster | The file is copied only if `submit` asks, so the bug still shows without the rule. The cluster's test now takes the file away again, which is stricter |
| The audit's `id` | The promised half is unchanged: an id names one view. The converse is excused around takes and claims, and wholly among liars, who may sign either at any time. The manual named only reservations, and now names takes too |
| The audit's **rolling** | It gained both switches, and had lost the upgrade after going back. That is restored |
| The audit's **light-sites** | It passed if both copies stopped. Now one must go on and serve |

The last two were changed by this tester, and have had no second reader.
