# A follower on a very thin link never learned of a change

**Found by** a model tester. A follower on 32 kbit/s was off for changes of about 90 KB, which is 23 s of its line. It was still under its old roster after 150 s. Release 0.5.0 does the same.

**Cause.** Both of its voters send the change at once, in TLS records of 16 KB, and a reader sees nothing of a record until all of it has come. At half of that line one takes 8.2 s, and a follower leaves a voter that is silent for 8. So it began again for ever.

**Fix.** A change goes to a guest in records of 4 KB. With full records the same build stayed under its old roster.

**Test.** The script `thin_follower_never_learns_change`.

**Cost.** Half a percent more bytes for a change. A follower still gets each change from both of its voters.
