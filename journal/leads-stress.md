# Leads from the search for stalls that outlast their cause

A model tester left these untried. Real nodes ran in network namespaces on one busy machine, once each unless a row says more.

| Lead | Result |
|---|---|
| Of 104 voters, f come back from a cut just as f others die | One call of 1,044 failed, which had begun 0.2 s after that. The stall of 13 s did not repeat |
| Updates of 64 KiB stay slow after pauses, among 10 voters 150 ms apart | Held in five tries, with four paused for 10 s. No later call took over 3 s. Hung disks were left out |
| A voter 600 ms away fails its updates while another writes 60 KB five times a second | Held: none of 118 calls failed, and the longest took 2.1 s |
| Each start on a full disk leaves an anchor | Real, and [fixed](bugs/failed-starts-leave-anchors.md) |
| A voter that gets headers and no pieces stays away | Held when its link recovered but lost all datagrams of over 600 bytes: it voted after 13 s, and no call failed. Sponsors that keep pieces back on purpose were not tried |
| The fetcher's time for a byte never lapses | Held in two runs: 25 s after a spell at 200 kbit/s, a scan for a stopped owner's 60 KB took at most 0.4 s, as with no spell |
| The limits on open files add up to more than the manual asks for | [Fixed before](bugs/observer-uses-up-open-files.md) |
| A voter that is away gives a margin of −5 | [Fixed before](bugs/away-voter-says-no-quorum.md) |

**A new lead.** In both of the fetcher's runs, a voter on 200 kbit/s was cut off for 6 s while six others wrote 60 KB each. Its next scan did not end in 60 s, though the line needs 14 s for those bytes. That is [fixed](bugs/large-values-outlast-every-wait.md).
