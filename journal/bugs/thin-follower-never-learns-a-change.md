# A follower on a very thin link never learned of a change

**Found by** a model tester. A follower on 32 kbit/s was off for changes of about 90 KB, which is 23 s of its line. It was still under its old roster after 150 s. Release 0.5.0 does the same.

**Cause.** Both of its voters send the change at once, in TLS records of 16 KB, and a reader sees nothing of a record until all of it has come. At half of that line one takes 8.2 s, and a follower leaves a voter that is silent for 8. So it began again for ever.

**Fix.** A change goes to a guest in records of 4 KB. With full records the same build stayed under its old roster.

**Test.** The script `thin_follower_never_learns_change`.

**Cost.** Half a percent more bytes for a change. A follower still gets each change from both of its voters.

## The fix was not whole

The script failed in a run of the full tests, and then in 3 of 30 runs side by side. With 65c19c4a, from before the changes for speed, it failed in 1 of 30. The other runs took from 65 s up to the limit, where two copies of the change need 46.
For a while it was an expected failure again, with its limit unchanged.

Our guess was that the follower still leaves voters whose copy is on its way, or dials others that then send one too. We tried excusing a silent voter while any link brings a change, and also dialling more rarely then.
After 106 s, 17 of 30 runs had ended with the first and 20 with both, where 28 of 60 had with neither. That is no cure, so both were taken out.

## The second cause

We sampled each connection's bytes with `ss`, and the guess of two copies was wrong. **Only one voter was sending.** Its change filled the line, so no second handshake ended within the 4 s that a silent dial has.
The follower closed each and dialled again, two or three at a time. That took half of the line, and its losses backed the change's TCP off until that was silent for 8 s. It was then closed too, once with 102 of 103 KB.
The attempt above had doubled the gaps between dials only up to 8 s.

**Fix.** While a change comes and no poll is answered, the gaps between dials are 2, 8, 32 and then 60 s. They lapse 8 s after its last part. A handshake also [has its 4 s from the connection on](far-follower-never-serves.md).

| Runs side by side, on a full machine | Runs | Seconds for the whole script |
|---|---|---|
| Before | 12 | 77 to 136 |
| The gaps, for the link that last brought a part | 20 | 71 to 77, and three took over 110 |
| The gaps, for any link that has brought one | 30 | 54 to 64 |

In the slow runs of the second row another voter had begun a copy, and its closing ended the gap. The set-up took about 30 s in the first two rows, and less in the last. The change itself needs 26.

**Not built.** To fetch from one voter at a time, which the samples showed to be the case already. To keep a part that has come, which needs a new message.

**Test.** The script is a plain test again, with its first limit. `a_long_change_makes_dials_rare_and_stops_them_only_while_it_comes`.

**Cost.** Nothing proves a change before its end. So a liar that trickles one puts off a follower's further dials by those gaps, for as long as its other voter answers no poll either.
