# Why a scan's oldest slot is old

**The problem.** On the fleet, the p99 of the oldest slot's age was 1,007 to 1,549 ms, no better than in 0.3.0, though that of acknowledgments was 448. The aim was 0.55 of the release's. **It is still missed,** and nothing below was kept.

## Whose slots they are

We listed each view's lagging slots in the recordings of two calm runs. Every slot that lagged by three rounds or more was on one of two machines of 150.
Eight owners are too few to show in the acknowledgments' p99, but one is enough for the age.

Then nodes wrote down when they had each certificate and view, when they signed, and what each cut lacked (70e20945). On such a machine, the thread for rounds showed no event for up to 0.6 s at a time.
It got its views 100 to 600 ms late, and an entry took up to 350 ms to reach a row mate, where the median is 8.

**Our first guesses were wrong.** A late entry is not dropped: the next cut takes it. And an owner does not wait for one entry's fate before it signs the next, since three may be out. Two rules do each cost a late owner a round:

1. An owner that begins a round after its cut does not sign in it, because a lone entry costs a message to every node.
2. A cutter takes the entry of a member that answers polls late only once it has had time to spread.

## What we tried

Each fleet row is one run of 10 s, and every history passed. Times are in ms. "Worst steal" is the most that other tenants took of any machine, and it decides the age more than any change did.

| One set of machines, in turn (4e6f6737) | Worst steal | Scan / acknowledgment p99 | Age p50 / p99 | Entries that miss | Rounds with a view and no entry | Cuts in 9.5 s |
|---|---|---|---|---|---|---|
| Without both rules | 0.55 | 343 / 734 | 846 / 1,330 | 2.2% | 9 | 32 |
| As it is | 0.62 | 314 / 789 | 1,012 / 3,105 | 3.1% | 104 | 35 |
| Without both rules | 0.58 | 432 / 821 | 1,379 / 3,122 | 2.1% | 39 | 33 |
| As it is | 0.60 | 418 / 869 | 1,102 / 2,934 | 4.2% | 133 | 34 |

The trace names at most 30 owners for each cut, so the sixth column is a lower bound. The second rule was lifted only while a sixteenth of the voters or fewer were late.
Late owners then signed in nearly every round, and fewer entries missed. But rounds were a little longer, scans no quicker, and the age went one way in each pair.

The simulator tried each rule alone. One machine's work took 4.6 times as long where the others' took about 3, in `measure --fleet -n 100 --value-bytes 3900 --work 3 --scans 1 --wave-budget 2700000`.

| Means of six seeds | Age p50 | Age p90 |
|---|---|---|
| As it is | 757 | 1,053 |
| Without the first rule | 783 | 1,170 |
| Without the second | 791 | 1,175 |
| Without both | 795 | 1,180 |

With free computing, a scripted test does show the round that the first rule costs. So we think that a machine with no time to spare pays for each further entry with lateness.

Three bolder changes are in 70e20945, each on top of lifting the first rule:

- **Relays hold a late entry** for the next wave's bundle, to spare the messages.
- **An owner that has missed a cut signs before the beat,** for eight rounds.
- **An owner signs as soon as it has a certificate,** without waiting for its view. That would change R1.

| Another set of machines | Worst steal | Scan / acknowledgment p99 | Age p50 / p99 | Entries that miss |
|---|---|---|---|---|
| As it is | 0.33 | 72 / 425 | 498 / 786 | 0.6% |
| The first two | 0.51 | 125 / 539 | 623 / 1,565 | 1.4% |
| All three, and [a nap between answers](threads-and-cost.md#a-second-search-among-100) | 0.53 | 113 / 490 | 631 / 1,189 | 1.0% |

The steal differs too much to rank these. Among 100 nodes on one quiet machine, in three runs that also had fewer polls, the first two raised the misses from none to 1.1–1.4%, and acknowledgment p99 from 133–136 to 157–162.

## What is left

The age follows the fleet's most starved machine. Only less work there would lower it. A node that is behind could, say, build a view from the certificate and skip the seal's check, but R15 would then have it write every value whole.
