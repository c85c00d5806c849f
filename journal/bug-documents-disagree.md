# The documents contradicted each other in 24 places

A model tester listed every promise in the documents, and found 24 pairs that disagree and 27 limits that narrow the brief.

**Cause.** Most pairs had a promise in one place and the caveat that excused a bug in another.

**Fix.** Where the bug is fixed, the caveat went: fences across a restart, `withdraw`, the alerts, Python's proofs, `--lines`, and twins that a peer meets.
Where it is open, the promise now points to the README's known issues: thin links, and owners that liars leave out.
The rest were loose words. A quorum of 600 is 400 and n−f is 401. The rules need no bound on delays, but the transport does. Only the first roster must be the same everywhere.

**The 27 limits.** Fixes removed or narrowed those on the order of updates, old disks, earlier rosters, long histories, rival choices, crowds and twins. What is left of each is
in the README, under its limits or its known issues, or on the page that one of them links. The rest are inherent: a stolen operator's key, an edited first roster, a liar that has not been caught,
and marks of equivocation that reach one node before another.

**Test.** None: no program checks prose.
