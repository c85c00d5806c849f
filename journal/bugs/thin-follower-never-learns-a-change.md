# A follower on a very thin link never learned of a change

**Found by** a model tester. A follower on 32 kbit/s was off for changes of about 90 KB, which is 23 s of its line. It was still under its old roster after 150 s. Release 0.5.0 does the same.

**Cause.** Both of its voters send the change at once, in TLS records of 16 KB, and a reader sees nothing of a record until all of it has come. At half of that line one takes 8.2 s, and a follower leaves a voter that is silent for 8. So it began again for ever.

**Fix.** A change goes to a guest in records of 4 KB. With full records the same build stayed under its old roster.

**Test.** The script `thin_follower_never_learns_change`.

**Cost.** Half a percent more bytes for a change. A follower still gets each change from both of its voters.

## What is left

The fix was not whole. The script failed in a run of the full tests, and then in 3 of 30 runs side by side. With 65c19c4a, from before the changes for speed, it failed in 1 of 30. The other runs took from 65 s up to the limit, where two copies of the change need 46.
So it is an expected failure again, with its limit unchanged.

Our guess is that the follower still leaves voters whose copy is on its way, or dials others that then send one too. We tried excusing a silent voter while any link brings a change, and also dialling more rarely then.
After 106 s, 17 of 30 runs had ended with the first and 20 with both, where 28 of 60 had with neither. That is no cure, so both were taken out. Fetching a change from one voter at a time is left to try.
