# A restarted voter kept the memory that reading its log took

**Seen.** The hour's run failed its check of level memory: the largest voter's median minute was 38, 54 and 53 MiB by thirds. Nothing leaked. Voters that were
never restarted stayed under 30 MiB, and every sample over 42 was of a voter that had just restarted on its whole log. 0.3.0 does the same.

**Cause.** A start holds the log three times: as the file, as its contents without stamps, and as records. mimalloc gives freed memory back only when later work prompts it to.

| Option | MiB that a restarted idle voter holds over one that was never restarted |
|---|---|
| As it was | 8 to 9, with a log of 4.5 MiB |
| Collect once the core has started | 9, with a log of 13.7 MiB. Lasting things had already been put in the freed pages |
| **Collect after reading the log, and again once the core has started** | 3, with a log of 7 MiB |
| Collect after reading, and again when the node is ready | 3, with the same log, but seconds later. The guess was that catching up frees the rest |
| No delay before any purge | None. Not chosen, as every freed page would then cost a system call, for the node's whole life |

**Test.** `restarts::a_restarted_node_gives_back_the_memory_that_reading_its_log_took` restarts a node on a log of 32 MiB. It kept 63 MiB, and now keeps at most 1.1 in 20 runs.
The peak during a start is unchanged.
