# Nothing checked that a roster's seqs run out

**Found by** reading. Roster k has the rounds and seqs from k·2³⁶ on, and a seq is twice its round. So after 2³⁵ rounds, owners would have signed the next roster's seqs. After a change, no update could then have passed them,
and a replaced key's value would have passed for the new key's. That takes 54 years at 20 rounds a second, but 13 months at 1,000, and liars can hurry rounds.

**Fix.** The kernel neither signs nor vouches for such a seq, and the API refuses updates with `out_of_seqs`. An update that was waiting asks for no round, and is signed under the next roster.
Rounds go on, since scans, starts and the choice of a change (H10) need them. The last of the other 2³⁵ can only hand over. An alert comes after 2³⁴.

**Not done.** The nodes could begin a new roster by themselves. That would be a second kind of change, with no operator's signature, for something that one command mends. So a cluster with no operator key ends read-only.
If all rounds are used up too, a node that starts cannot catch up, and only a restart (H8) helps.

**Tests.** `last_rounds` among the kernel's cases and among the traces, and `an_update_is_refused_at_once_when_the_roster_has_no_seq_left`.
