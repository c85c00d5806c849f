# Wide ids, and the slots that a follower is fed

**Problem.** `NodeId` had 16 bits, and two of them told a slot from its annex, its take and the observers. So a cluster had at most 16,384 slots, and real programmes dispatch 100,000 homes.
Ids are in signed entries and changes, batch ids, tags, receipts, proofs, logs and `roster.toml`. All of those had to keep their bytes, and voters of 0.4.1 had to go on beside new ones. The rule is [H16](../docs/dev/spec.md#wire-versions).

## Numbers

| Option | Outcome |
|---|---|
| Four bytes everywhere under version 9 | Every encoder would need the roster's version, and a proof that holds across rosters has none. Not built |
| Keep every number, and go on from slot 65,536 | One codec, and no observer is renumbered. But each view, scan and history has a hole of 49,152 slots, and annexes sort between slots. Not built |
| Renumber in memory, with a codec for cells and one for members | This was the plan. Each of 30 fields would have had to name the right one, and a wrong choice shows only with an observer or an annex |
| **Renumber in memory, and keep observers on the annexes' numbers** | Built. Old number n is n / 16,384 · 1,000,000 + n mod 16,384. That keeps order, so one codec serves both, and sorted lists stay sorted |

The range of 1,000,000 is in signatures for good. The cap of 250,000 is only a constant, which [weights](weights.md) and the datagrams' header would allow to be 1,000,000.
`NodeId` is still an alias, so Borsh writes a bare one as four bytes. A newtype would have made the compiler find those, but it has to be an index and a range in 400 places. `.ci/lints/ids` finds such fields instead. It cannot find an id in a tuple that is hashed.

**Observers' numbers.** Slot 16,384 and the first observer cannot both be "16384". To renumber observers at once would break every script and 0.4.1's Rust client, which reads 16 bits. So they keep their numbers until the fleet passes 16,384 slots, and the command that passes it says so. A model tester pointed out that an old script would then retire a home for good, so such a number is refused.
`roster.toml` has no such moment, since its changes are read one by one. A plain number there keeps its old meaning, and a wide slot is `{ slot = N }`.

## What else grew with the slots

The sizes are worked out for 100,000 light sites.

| Part | With only wider ids | Now |
|---|---|---|
| A set of members | A bit for every lower id: 12.5 KB for a home's 20 slots, and in each certificate that a late voter signs | Wide ids take 12 bytes for each word of 64 that has one. A run-length form of the plain bitmap was rejected: 16 bytes from a liar would unpack to 31 KB |
| A batch's id | 3,125 hashes, or 65,000 for a hand-over with takes | One, if an entry is wide |
| The longest message from a peer | 154 MB and more | 26 MB, and a shard of the light sites' real limits |
| An ask | 1.4 MB or more if it lists all that is held, which a gateway refuses | At most 16,384 cells and 8,192 runs. The gateway sends the rest again |
| A path | Up to 4 MB, which a guest refused | Up to 10 MB, which is about the room that a view already had. To ask for whole ranges instead would send 15 MB for a pool of 1,000 scattered homes |
| A voter's tables of peers, polls and the grid | 17 MB, and a pass over them for each poll | They end at the last voter |
| Answers to a cutter's probes | One in 10 s | One in 1.6 s, as with 16,384 slots |
| The view that a roster ended with (H12) | None was kept | The last is |
| The status page | 9 MB of JSON for each refresh, made on the clients' thread | The main slots and 1,000 more |

A voter may have a wide slot. The datagrams' header keeps its size, and has the high bits beside its kind. But each voter's tables then reach that far, so add voters first, or promote followers.

## Guests of 0.4.1

Only version 9 allows a wide slot, and the switch to it already names old guests. But one may have been off then. So `roster submit` asks the voters again.
At first it asked just before the change that passes 16,384 slots. With two real guests of 0.4.1 it then refused nothing: a change of 922 KB in the same submission was longer than any message that they take. They hung up, and kept no connection for a voter to report.
It now asks before the first change of a submission that has a wide slot or a large change. That too was tried with the release's program, and no test repeats it.

## Disk format 6

Release 0.4.1 stops at a roster file that names version 9. But an operator who goes back in a hurry may restore the old file too. That release then takes a header or a record that it cannot read for an empty disk, sets a copy aside, and writes over the log.
So a log under version 9 says 6 in its header, and 0.4.1 stops with "it is in format 6". Under version 8 it still says 5, so that a rolling upgrade can go back. Both ways were tried with the release's program.

## Followers' slots

A follower that is fed every view gets every home's value, though it scans only the 600 sites. The rule is [F2](../docs/dev/spec.md#followers).

| Option | Outcome |
|---|---|
| Any runs of slots, from a setting | A site that forgets the setting is fed everything, and one that has it must refuse other calls. Not built |
| Any runs, from its clients' calls | Each new slot is a new subscription, no two subscribers share a difference, and few followers can feed each other. The path for 1,000 scattered slots is 1 MB a view, where all changes are 0.1. Not built |
| **The main slots or all, from its clients' calls** | Built. One bit in the subscription, one more difference at a feeder, and a path of about 1 KB a view |

The plan had each draft bring its weight, which a part cannot show. It need not: the quorum's answers name the weight, and the hash alone binds the values.
A follower keeps all slots for a minute after their last use. By then their changes have cost about what it takes to fetch them again.

One run of the simulator had 7 voters and 8 followers with the main job's load, among 100,000 light slots. Of those, 700 took 3,500 updates of 128 random bytes a second. Over 3 s, a follower received:

| Its clients scan | KB a second |
|---|---|
| All slots, which is what every follower was fed before | 403 |
| The main slots | 45 |

The difference of 2.9 Mbit/s is the whole of a thin link, and nearly doubles what a follower of 600 sites receives. Its processor time and memory were not measured.

**Left.** While the first whole view comes, a follower's other scans wait. The part could grow by a range in each view instead, which would also let a whole follower start sooner. The kernel would then have to release a poll's scans apart.
No fixture has a wide slot, since its roster alone would take 2 MB. And each answer lists every retired slot, chosen or not, which will count once thousands of homes have left.

## How it was checked

- Four seeds of the simulator, with changes, guests and followers, gave the same 78,874 lines of trace before and after the type was widened, but for 6 among lies and writes. Three earlier comparisons had "passed" on a usage error.
- 127 seeds of `--followers --feed-lies --homes` passed, from 100 on and with up to 11 voters.
- Two voters, a light site and an observer of 0.4.1 ran beside the same of this build under version 8. Each build verified the other's proofs and receipts. `.ci/checks/rolling`, `releases` and `upgrade` pass.
- `wide_slots_are_written_scanned_proved_sold_and_added_up` has real sites in slots 16,384, 65,535 and 65,536, and then needs a voter in 65,537 for its quorum.
- The compiler finds `usize::from`, but not a test that decodes a tuple with an inferred id. Three did.
- To cut the table of peers at the last voter would have panicked: a cutter asks when it last heard from any owner. Reads past the end now give the default.
