# The operator's steps and the bounds on memory, checked at the end

Most of the fixes are older, and are in [bugs/](bugs/README.md). These runs had been missing. All were on 32 cores with 200 to 570 runnable threads, so no time here means anything.

## The operator's steps

| Check | Result |
|---|---|
| The model testers' nine scripts on roles and the way back, at 7b012d54 | Eight hold. `going_back_erases_light_sites_claims` gives no verdict, since [the way back is refused](fixes-after-0.5.md#the-testers-scripts) |
| `roles_change_under_faults`, seeds 1 to 200, at 7b012d54 | All hold |
| The same on 0.5.0, seeds 1 to 12 | Ten fail: one fleet stayed down after a `submit`, and nine could not be salvaged or begun after a disaster |
| `audit.mixed roll-and-back` from 0.5.0 to 14a05432, back and forth again | Holds, with 5,036 updates, 14,720 scans, 1,324 bids and 1,464 rows of the ledger |

That fleet has seven voters, three followers, two light sites, an observer and an archive. Its clients are 0.5.0's commands and today's libraries.
It took four runs, while the plan was being written, and none lost or misreported anything. The first broke the rule `stall` seven times. The two cases that it printed were bids of over 5 s, one at a node that had stood still for 45% of the time.
The second read no ledger, and the third left the archive on 0.5.0. CI does not run this plan.

The testers' leads on roles were not tried again here, and [some of the last fixes have had no tester](leads-after-0.5.md).

## The cases that had been put among the assumptions

| Case | Outcome |
|---|---|
| An opening undoes a late entry | [Fixed](bugs/opening-undoes-late-entry.md#the-sweep) under wire version 9. Open under version 8, beside 0.5.0 and in a hand-over |
| A guest loses a mark | [Fixed](bugs/guest-takes-mark-back.md#one-poll-for-the-marks), unless no quorum holds the proof |
| Two copies of a light site erase a grant under version 8 | [It grants nothing new there](bugs/second-copy-erases-grant.md#no-new-grant-at-a-light-site-under-wire-version-8). Open for voters |
| A waiting update replaces a standby's value under version 8, or after a switch | [Fixed](bugs/late-update-undoes-standbys.md#an-empty-disk), but for [a new folder's first 3 s](bugs/note-hides-spares-value.md#four-more-ways). Two copies can still both stop |
| A pause that no clock counts | [A second attempt](bugs/forgotten-vote.md) stopped rolling restarts. Open |
| Hidden sites that hold a bid stay in doubt | [Fixed](bugs/hidden-sites-stay-in-doubt.md#members-that-hold-a-bid) |
| A change counts on voters that cannot write | [Fixed](bugs/confined-voters-word-is-lost.md) for a lost message. Open at a node of 0.4.1 |
| A guest with no disk needs a public quorum | [Fixed](bugs/diskless-guest-needs-public-quorum.md) |
| An update with no ticket, disk images, a death after `submit` | [A second reader](second-reading-of-open-losses.md) upheld the first two arguments, and the third in part. Open |
| A false floor | [Another attempt](bugs/false-floor.md) gave a wrong answer. Open |

## Memory under attack

The testers' four scripts on memory hold at 7b012d54. One more run at each size put their attacks on nodes together. One voter of four sent unsigned changes and empty cells in turn, and a stranger sent its longest message to the others without pause.
Each correct site was updated and scanned, with a timeout of 30 s, and the guests were started four times. One archive followed the liar, and one a correct voter.

| Peak resident MiB, and the manual's figure | Voter | Follower | Light site | Archive | Calls, and those that failed |
|---|---|---|---|---|---|
| 14 slots | 36 of 128 | 25 of 128 | 25 of 48 | 25 | 1,716, 0 |
| 100,000 slots, of which 14 run | 253 of 768 | 51 of 128 | 50 of 96 | 109 | 182, 0 |

Both archives were recording at the end, and the manual gives them no figure. **No cap was enforced:** these are the kernel's high-water marks, which leave out its own buffers. The node that feeds an archive false cells was run only among a few slots, where the archive took 19 MiB.

No tester has sent other hostile messages. Reading found [two more ways at a follower](bugs/unchecked-pieces-fill-follower.md).
