# Overload, measured again

[The aim for goodput](goodput.md) was missed over plain HTTP/1.1, and for the Rust client's updates. This entry has what wasted the capacity, and the figures afterwards.

| Aim | Result |
|---|---|
| Four times capacity, through either client | Nearly met. Of 60 loads, three of the Python client's updates lost under 3%, and one of the Rust client's lost 22% |
| The same over HTTP/1.1 | **Missed.** Scans keep 58 to 82% of the best rate, and not all others are refused in time. Updates keep 79% or more, but the rest time out |
| At most 1% of healthy sites' calls fail beside starved voters | Met: none did |
| No answer comes over 1 s after its timeout | Met for `curl` under the main job. **Missed** on a connection with 1,000 open calls |
| 600 sites on 32 cores, through a pause | Met in six runs of six |
| An hour at nine tenths of capacity, with a fault every minute | Memory was flat, and no answer was wrong. But 2% of the updates at healthy sites timed out, so **the history fails** |

"Old" is 0.5.0's release build, and "new" has thin link-time optimization. Unless it says otherwise, they ran in turn three times on an idle virtual machine with 32 AMD EPYC cores. The new build still let pooled connections keep their places, which [was undone](bugs/pooled-clients-lock-out-a-newcomer.md) afterwards.

## What wasted the capacity

- **Each late scan encoded its own view.** Only the node's newest view was kept encoded, and a scan that has waited has an older one. In a profile, base64 took 8.8% of the node for 37 scans a second, against 2.6% for 90 in the calm. Now the second answer that begins with a view encodes it for all.
- **The Rust client sent every small update,** each with its own request for a ticket. With 512 under way, a further one now yields to the next, and only the newest takes a ticket. A threshold of 128 served as many, but a burst of 500 is expected to be sent whole.
- **Each update that left a connection's line woke all that waited there.** It now wakes the first.
- **The load generator ran short of ports.** With a wider range, the same node that had served 369 of about 3,000 updates a second served 817 of 4,000. So the collapse to 84 that [goodput](goodput.md) gives was probably the generator's too.

## What each change gained

| Scans a second over HTTP/1.1 on a quarter of a core, in two runs | 300 offered | 600 | 1,200 |
|---|---|---|---|
| None of the three changes | 110, 100 | 88, 92 | |
| All three | 242, 248 | 221, 230 | 245, 207 |
| Without the shared encoding | 142, 142 | 120, 159 | 147 |
| Without [the order for fresh scans](bugs/line-refuses-a-closed-loop.md), which puts equal views side by side | 221, 218 | 166, 113 | 97, 101 |
| Without counting, in the line, answers that wait for the node's thread | 206, 256 | 192, 222 | 222, 233 |

The third gained nothing, and was removed. So were two tries for updates over HTTP/1.1: dropping callers that had left the queue of new connections, and searching less often for a place. Of 4,000 a second, 916 and 854 succeeded with them, and 851 and 932 without, on a crowded machine. Letting pooled connections keep their places raised that to 1,172 and 1,112, but showed no gain below. Commit b6636e7f has a switch for each.

| One HTTP/2 connection with up to 1,000 open calls of 5 s, at a voter on 2% of a core | The longest wait, in two runs of scans and updates | Scans alone, in one: served, refused |
|---|---|---|
| Before | 12.0, 10.8 s | 7,330, 0 |
| Waking only the first update, and shedding scans at half of their time, not a fifth | 7.8, 10.2 s | 6,690, 0 |
| That, and a call's time counts until it is taken up, and one that is long overdue does not wait for its reason | 7.6, 7.8 s | 5,536, 99 |
| The same, but scans are shed at a fifth | 10.4, 8.3 s | 5,376, 2,822 |
| The same, but nothing is shed while it has time left | 8.1, 7.5 s | 7,742, 0 |

Shedding at a fifth served no more and refused far more, since a small scan costs little more than its refusal. The runs differ too much to rank the other rows. Shedding at half stays for costlier calls, which this load lacks.

## Goodput

`scripts/bench/goodput` ran nine fleets side by side, with 20 s at each rate. Each cell has the calls a second that succeeded, in the worst and the best run.

| Scans over HTTP/1.1, on 25% of a core | 150 offered | 300 | 600 | 1,200 |
|---|---|---|---|---|
| Old voter | 150 | 183 to 229 | 99 to 115 | 104 to 149 |
| New voter | 150 | 246 to 300 | 201 to 252 | 173 to 201 |
| Old follower | 150 | 300 | 110 to 176 | 126 to 181 |
| New follower | 150 | 300 | 292 to 336 | 182 to 215 |

Up to 600, the new node refused all the rest in time. At 1,200, 34 to 363 a second failed otherwise, against about 700. Of 36 calls from 2 s after that load, at most one failed, against 9 to 22.

| Updates over HTTP/1.1, on 10% | 500 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|
| Old voter | 500 | 697 to 806 | 744 to 1,015 | 782 to 994 |
| New voter | 472 to 500 | 562 to 721 | 578 to 750 | 586 to 706 |
| Old follower | 500 | 835 to 936 | 777 to 1,069 | 768 to 1,080 |
| New follower | 500 | 650 to 949 | 713 to 1,125 | 663 to 967 |

**The new voter serves about a quarter fewer of these than the old,** and we have not traced why. In both, nearly all the rest time out, and up to 3 of the 36 later calls fail. Each open call takes a connection, and those beyond 1,024 wait unheard. To refuse them would cost about what it costs to serve them, so a node on a full processor cannot both keep its rate and refuse three times as many.

| The clients, on 5% | Offered | Old | New |
|---|---|---|---|
| Rust, updates at a voter | 1,250 to 10,000 | All of 1,250, 7 to all of 2,500, at most 338 of 5,000, none of 10,000 | All |
| Rust, updates at a follower | The same | All of 2,500, at most 470 of 5,000, at most 176 of 10,000 | All, but 970 of 1,250 once |
| Rust, scans at a voter | 250 to 2,000 | 8 to 19 of 250 | All |
| Python, scans at a voter | The same | 68 to 155 of 250 | All |
| Python, updates at a voter | 1,000 to 8,000 | 99.8% or more | 97% or more |

Most of those updates succeed as `superseded`. No later call failed with the new build. Homes were not measured.

## Starved voters

`scripts/bench/starved` ran 28 voters with 30 updates and 7.5 scans a second each, and held some for 15 s. Three fleets ran side by side.

| | Old | New |
|---|---|---|
| f dead, and two on 2% of a core: failed updates at healthy sites, of 12,600 | 263, 0, 1,935 | 0, 0, 0 |
| All on 7%, half of what they use: failed calls | None | None |
| All on 2%, and three write three times as often: failed updates in those 15 s, of 15,300 | 7,963, 3,926, 3,899 | 392, 2,259, 93 |
| Failed scans, in any of these | None | None |
| The longest scan by `curl` | 1.7 s | 1.4 s |
| The longest wait with 1,000 open calls of 5 s on one connection, at a voter on 2% | 13.5, 9.3, 8.5 s | 8.8, 7.9, 7.9 s |

[The failed scans with all on 2%](backing-off.md#the-release-in-turn-with-041) did not show with either build, so these runs do not prove them cured. Their supposed cause, the shedding at a fifth, is gone. The last row includes time in the caller's own socket, which the node cannot see. We did not measure that part.

## 600 sites on one machine

31 vote, and all pause for 4 s under the main job. The new build ran six times, and the old in turn with the first three.

| Failed calls | Old | New |
|---|---|---|
| In the first 3 s | 43,194, 0, 0 | None |
| From 10 s after the pause, of 270,000 | 15,135, 21,055, 44,283 | None |
| In the seconds that begin 2 and 6 s after it, of 30,000 | 20,716, 13,235, 16,612 | None |

The report did not list the other seconds. The model testers' three scripts for piled-up scans, goodput past the knee and the homes' storm also held, in one run each.

## An hour's soak

`stillframe-chaos` ran 16 voters and 160 followers under the main job, on four cores of a crowded machine, with a build from before the changes above. There, 146 sites had no failed call, 200 failed 0.1% of their updates, and 250 over half. The minutes' faults were, in turn: the lead is killed, f voters and 40 followers pause, a disk is emptied, those 45 are killed, the lead pauses, and a disk is set back. Each but the emptying lasted 30 s.

| Minutes | 1 to 10 | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 50 | 51 to 59 |
|---|---|---|---|---|---|---|
| MiB at the one voter that never restarted, median | 56 | 57 | 58 | 59 | 59 | 58 |
| At 120 such followers, median | 38 | 41 | 42 | 43 | 43 | 43 |
| The most at any of those followers | 42 | 46 | 47 | 47 | 46 | 46 |

Every node was ready again after each of the 60 faults. Among 16 million operations, the checker found no lost or wrong answer. But **it fails the history for P5:** at the followers that had no fault, 171,319 of 8.6 million updates failed, and one scan of 2.2 million. The failures fell in 198 seconds. Nine tenths were in the minutes in which 45 nodes paused or were killed, and most others in those in which the lead paused. An update's median was 1.6 s, so this load leaves little of a timeout of 5 s for a fault. We did not trace them further.
