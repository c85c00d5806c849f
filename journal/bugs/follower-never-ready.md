# A follower did not become ready in a calm fleet

**Found by** `stillframe-chaos --nodes 31 --followers 100` with no faults, on an idle machine with 32 cores. A busy one did not show it.

**How it showed.** The check gave up after 30 s, at some follower. That one was well: the check asks the nodes one after another, and each idle follower took a second to answer.

**Cause.** A status waits up to a second for a poll. The driver looked for the poll's end before the core's next turn, but a follower noted it only in that turn. With nothing else to wake it, it slept out the second.

**Fix.** A follower notes a served poll as it takes the message, as a light site does.

**Test.** `an_idle_follower_gives_its_status_as_soon_as_its_poll_is_answered`.
