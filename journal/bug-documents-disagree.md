# The documents contradicted each other in 24 places

A model tester listed every promise in the documents, and found 24 pairs that disagree and 27 limits that narrow the brief.

**Cause.** Most pairs had a promise in one place and the caveat that excused a bug in another.

**Fix.** Where the bug is fixed, the caveat went: fences across a restart, `withdraw`, the alerts, Python's proofs, `--lines`, and twins that a peer meets.
Where it is open, the promise now points to the README's known issues: thin links, and owners that liars leave out.
The rest were loose words. A quorum of 600 is 400 and n−f is 401. The rules need no bound on delays, but the transport does. Only the first roster must be the same everywhere.

**Test.** None: no program checks prose. No second reader has checked the result, or gone through the 27 limits again.
