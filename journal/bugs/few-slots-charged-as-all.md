# Among 100,000 slots, scans that overlapped had their connection reset

**Found by** a run of [the fleet with homes](../homes-beside-600.md).

**How it showed.** From about 27,000 slots on, calls at followers failed with `connection reset`, and the more the longer they took. Among 100,000, a sixth of the scans and a third of the updates failed on thin links, which were half idle.
The link was the first suspect, and then the feed. But updates failed about twice as often as scans, just as they take twice as long, so something was ending all the calls on a connection at once.

**Cause.** The API's ledger charged a scan with values ahead 240 bytes for each slot of the roster, though it had chosen 600. That is 24 MB, and the cap is 48.
Each view that a scan held also counted 100 bytes for every slot, though a follower has only the main ones, and a voter's views share nearly all their pages.

**Fix.** A scan is charged for the slots that it has chosen. A view is charged for those that it has, less the pages that it shares with the one before.

**Cost.** One more pass over the pages in which two held views differ.

**Left.** A scan of all 100,000 slots with values ahead is still charged 24 MB, which it can take.

**Tests.** `scans_of_a_few_slots_can_overlap_among_very_many` and `a_large_view_counts_only_for_the_pages_that_it_has_to_itself`.
