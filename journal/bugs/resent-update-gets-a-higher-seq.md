# An update that was sent again got a higher seq than a later one

**Found by** CI. `lines_are_published_in_order_and_a_bad_one_stops_nothing` failed once, and then in 6 of 48 runs side by side. The slot always ended with the last line, but the acknowledgments' seqs fell.

**Cause.** It came with updates that follow each other's ticket. The 129th takes a ticket of its own, and if that request overtakes those that follow, the node refuses them. They were sent again behind later updates. The node answers a late update by saving the newer value again, at a higher seq.

**The attempt that lost** (303dc5dc) had a refused update take the next one's acknowledgment. That test then passed 112 times in 112. But the same race also failed `updates_leave_in_the_order_in_which_they_were_first_polled`, since refused updates still missed their place.

**Fix.** The Rust client no longer follows, so each update that it sends asks for a ticket, as in 0.5.0. The two tests of its following went with it.

**Cost.** Overlapping updates take two requests again. The load generator uses this client, and [the figures of one machine](../a-thousand-sites-on-one-machine.md) and of the fleet were taken while it followed. They were not taken again.

**Tests.** The two above, which are unchanged since 0.5.0.
