# A few gateways could not carry the roster's rate

**Found by** a model tester. With 2 of 25 voters in reach, almost half of the light sites' updates timed out, though they kept well within their rate.

**Cause.** The light sites' total was split evenly among all voters, whether or not guests could dial them. So was the budget for polls.

**Fix.** Beyond its share, a gateway passes on what each site is due by its own rate, and peers take such an entry if it is new to them. All dues add up to the total. A hostile site can claim its due at every gateway, so gateways keep to their shares while the fleet is flooded. Polls are split among the voters that are not hidden.

Splitting entries in that way too would not do: a firewall may stop guests and not peers, and a sender and its row may count differently.

**Cost.** A voter may take in five times the total, where it was four.

**Test.** `two_gateways_of_many_voters_carry_what_the_roster_allows`
