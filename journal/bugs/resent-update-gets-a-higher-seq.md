# An update that was sent again got a higher seq than a later one

**Found by** CI. `lines_are_published_in_order_and_a_bad_one_stops_nothing` failed once, and then in 6 of 48 runs side by side. The slot always ended with the last line, but the acknowledgments' seqs fell.

**Cause.** It came with updates that follow each other's ticket. The 129th takes a ticket of its own, and if that request overtakes those that follow, the node refuses them. They were sent again behind later updates. The node answers a late update by saving the newer value again, at a higher seq.

**Fix.** A refused update takes the next one's acknowledgment. It is sent again only if no next has begun, or that fails.

**Cost.** None. Fewer updates are sent.

**Tests.** The test above then passed 112 times in 112. `overlapping_updates_take_one_ticket_until_another_client_writes` had expected all ten refused updates to arrive again, in any order. It now demands that only the last does, and that all ten get its seq.
