# Idle guests were lost when the voters were replaced

**Found by** a model tester. `apply --retire` replaced all four voters, and the old ones were stopped. Two guests that had been connected throughout never served again.

**Cause.** A gateway showed a change only in answer to an ask, and an idle guest asks once a minute. A retired voter's gateway never showed the roster that had retired it.

**Fix.** A gateway sends each change to every seat unasked, and a retired voter's does too. A guest then leaves a gateway that is no voter, and polls, so that it is connected for the next change. One that has lost its link dials again within 5 s. Guests of 0.4.0 take the news too.

A second tester froze an idle guest's one gateway, replaced all voters within the minute before its next poll, and so stranded it. Polling more often would cost metered links their bytes, and a second link for each guest would halve the seats. So `apply` waits 75 s after it has retired nearly all voters.

Plain `submit`, or several runs of `apply`, still stranded it. Nobody can dial a guest, and to be sure of the news it would need links to more than f voters, so waiting is the only full cure.
Now both commands date the notes in `operator.signed` as changes come into force. After shutting out a voter they wait, if at most f voters are left of any roster of the last 75 s.

**Cost.** Every guest polls once after a change. Where there are more guests than seats, idle ones keep displacing each other. Such a `submit` takes 75 s.

**Test.** `an_idle_guest_hears_from_its_gateway_that_this_has_been_retired`, `a_guest_is_sent_a_change_once_and_need_not_ask`, `apply_waits_for_idle_guests_once_it_has_retired_the_voters_they_know`, `dead_gateway_strands_idle_guest`

## Hidden and moved voters

A third model tester stranded a light site in two more ways. Voters behind NAT counted as staying, though no guest can dial them, and a move never caused the wait.
The commands now count only the voters that the node takes for public, and wait after the loss of any of those, by retirement, a new key or a move. `move_of_public_voter_spares_no_guest` tests both.
So in a fleet with guests and at most f+1 public voters, each change that takes one of those away lasts 75 s.

## A try at the guest, which lost

Idle guests polled every 10 s, and the commands did not wait. `dead_gateway_strands_idle_guest` failed in three runs of three, as did a tester's `apply` that replaced all public voters in 8 s. Only four moves that took 28 s held.
Any gap loses to a faster operator, and this one has six times the idle polls. It was undone.

## Just after a blackout

A model tester found that a node lists no hidden site in its first 2 s or so. A `submit` at that moment skips the wait, and stranded a light site in six runs of six.
The commands now skip the wait only if more than f of the voters that stay also prove their keys on a call from the operator's machine. `submit_after_blackout_spares_no_guest` holds.
The cost is that an operator who cannot dial that many peer ports waits 75 s whenever a fleet with guests loses a public voter.
