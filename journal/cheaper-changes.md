# What a change costs among 100,000 slots

**Problem.** [An admission beside 600 sites](homes-at-the-limit.md#large-changes) failed 4% of their calls, and each change stopped updates for up to 1.5 s. Every follower fetched a whole view, and a voter's first vote waited for all of `roster.toml`.

These figures are from four voters, two followers and a home, among 100,000 slots that were never written, on a machine with ten runnable threads a core. So they count work, and its times mean little. The second build was less optimised than the first.

| | Before | After |
|---|---|---|
| `roster admit` of 100,000 keys, processor seconds | 174 | 15 |
| A small change at a voter: MB written | 85 | 69 |
| The same: MB of roster files before its first vote | 16 | None |
| The same: processor seconds, with its load | 1.5 | 1.2 |
| A voter's peak MiB, over the admission and three changes | 146 | 151 |

| Found | Cure | Rejected |
|---|---|---|
| A pairing for each key took nine tenths of the signing | The roster has no guest's voting key, so only a promotion checks it | To check them in a batch |
| A follower dropped its view, and all asked the voters for a whole one at once | It names its last view as its base. A feeder keeps the last roster's views for 128 rounds, and a view can grow by unwritten slots. No message is new | To send the change ahead, which blocks the same link as long |
| The first vote waited for the file (H15) | It waits for `roster.ahead`, which has one number. The file is written once, with its certificate, and the note then goes | To set the key's date, as in a read-only folder. That lasts, and would make a copy of every old log that a file only puts in doubt. To append to the file, which 0.5.0 could not read |
| To format the file took a quarter of a voter's processor time, three times over | The text of earlier changes is copied from the last file, if its hash is the one that this process wrote | To keep that text in memory, which is 16 MB |
| A checkpoint was copied to put the header first. The rounds' thread then copied and decoded it to see whether it was sound | It is encoded once, and a write says whether it is sound | |

The cures were measured together, but for the first two. In the simulator, a follower that drops its view of 32 KB is sent 36 KB over a change, and one that keeps it stays under the test's 24.

**Left.** Three records of the log still begin with every change, which is 8 MB each, and all three come before the first vote. A header that names only what is new needs a disk format that 0.5.0 could not go back from. `roster.proof` is still written whole, after the vote. A follower still gets a change from both of its voters.

**Memory is not shown to be better.** With unwritten slots a voter was within 256 MiB before too. The copies that are gone grow with the values, and we took no profile with those. A home still holds each key three times.
