# What a node spends on answers

**Problem.** Answers could take as many bytes as the waves, 8.5 MB/s, whoever asked. Liars that fetch without end took all of it from every correct node.

**Design.** Each peer has an allowance of 128 KiB, which covers what it may miss of a round. All allowances together are earned at half the waves' rate, so those of f liars come to a sixth.
Larger requests share a budget of one part in n/16 of that rate, and at least a sixteenth. It saves up 3.4 MB, so a lone member that is behind is served at once.
While it is in demand, a request is cut to the allowance, and the asker takes the rest from other peers. Once rounds have stopped, the limit is lifted, since they may be waiting for those who are behind.

The figures are simulated, one run each, among 130 members whose view has 1 MB. The second of each pair is the time in which three restarted members each have an update saved.

| The busiest correct node's answers, as a part of the waves' rate | Before | Now |
|---|---|---|
| 40 liars fetch without end | 1.01; 0.41 s | 0.27; 0.36 s |
| 39 members run a tenth of each second | 0.07; 0.49 s | The same |

So members that wake far behind were already cheap to supply. What they cost is in the rounds and the polls.

**Test.** `liars_that_fetch_without_end_get_little_and_keep_no_one_behind`, among 64.
