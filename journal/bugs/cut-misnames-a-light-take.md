# A cut misnamed each light site's take

**Found by** real processes. 28 voters and four light sites began a load while a cgroup held each voter to 3% of a core. Under wire version 9, [21 to 55% of updates failed](../wire-9.md#under-overload), against 1% in 0.4.1.
The same program failed none under version 8, so the cause lay in version 9.

**Wrong guesses.** We first blamed the two further rounds of a first write, and then polls, which took a third of each voter's time. With half the datagrams, as many updates failed.
A log of every cut, share and request then showed rounds of 2.5 s among rounds of 0.8, in which most voters were only asking for entries.

**Cause.** A cut names light entries in a packed form that halves each seq, and a take's seq is odd. So every voter looked for an entry that nobody had. It asked up to a dozen peers in turn before it got the batch's list from the cutter.
That happened for the first write of each light site and follower, under each roster. No answer was wrong.

**Fix.** Takes are named in the plain form, which needs no change to a message.

On a crowded machine, that took the failures from 16% to 0.7%, in one run each. On an idle one [4 to 5% still fail](../backing-off.md#on-real-processes), against at most 2% in 0.4.1.
With no limit, updates' p99 in the first 8 s was about 320 ms in a build with this fix, where it had been 650 to 930. It is 160 to 180 in 0.4.1, which needs no takes.

**Not built.** A process could take its slot before its first update. That helps only if there is idle time between the two, which there is not after a blackout or a change of the roster. And a copy that only reads would stop its original.

**Test.** `no_voter_needs_the_list_of_a_batch_with_a_light_sites_take`. Without the fix, 16 voters asked for a list 398 times.
