# The documents contradicted each other in 24 places

A model tester listed every promise in the documents, and found 24 pairs that disagree and 27 limits that narrow the first promises.

**Cause.** Most pairs had a promise in one place and the caveat that excused a bug in another.

**Fix.** Where the bug is fixed, the caveat went: fences across a restart, `withdraw`, the alerts, Python's proofs, `--lines`, and twins that a peer meets.
Where it is open, the promise now points to the README's known issues: thin links, and owners that liars leave out.
The rest were loose words. A quorum of 600 is 400 and n−f is 401. The rules need no bound on delays, but the transport does. Only the first roster must be the same everywhere.

**The 27 limits.** Fixes removed or narrowed those on the order of updates, old disks, earlier rosters, long histories, rival choices, crowds and twins. What is left of each is
in the README, under its limits or its known issues, or on the page that one of them links. The rest are inherent: a stolen operator's key, an edited first roster, a liar that has not been caught,
and marks of equivocation that reach one node before another.

**Second reading.** Another model searched the later documents, doc comments and alert rules for both sides of each pair. Two still disagreed, and were mended: the audit's list promised that the later twin
stops even where no peer meets both, and Python's `Refused` said that waiting never helps, though a fence above the node's round passes later. The changelog's words on files that differ and on old disks
are broader than docs/roster.md, which holds. The alert on the margin counts caught liars as failed, so a fleet may outlast it.

**Test.** None: no program checks prose.
