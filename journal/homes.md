# 100,000 homes

**Problem.** A process for each light site ends at about 10,000 of them, a gateway seated 1,024, and all sites shared one gap, which would have been 21 s. So nothing had run 100,000.
The aims: no call fails, homes' p99s of 500 / 2,000 ms, a voter in 256 MiB and 70 GB of writes a day, a home in 48 MiB, and no update held up for over 1 s while all are admitted.

Pairs are scan / acknowledgment p99, in ms. The builds had thin LTO. [Performance](../docs/performance.md#homes) has the load and the current figures.

## The generator

| Option | Outcome |
|---|---|
| The whole light site, with its server | Not built. Each takes two threads, a port and a folder |
| Many keys behind one connection | Not built. It would test no gateway's seats |
| **The real core and TLS for each, as a task** | **Chosen.** About 100 KB a home. A limit of 20,000 open files makes that 17 processes |
| Each pairs every certificate | The default. At 6,000 views a second that is about 15 of 32 threads, and the voters take 17 |
| **A process pairs each once** | An option, for one machine. Homes then take 3 to 4 threads. It is the generator's gain, and not the product's |

The checker needed no change for 1.7 million operations.

## Budgets

| Was | Now |
|---|---|
| One gap for all: every site's largest entry, over the total | The least gap with which all fit, if each also keeps the gap that it has declared. Voters of 0.4.1 charge the old way, so version 8 keeps it |
| 1,024 seats | The open files that are left, within a quarter of the memory |
| A twentieth of a core, and 100 handshakes a second | That much for each 1,024 guests |
| A turn passed over all seats a dozen times | Over those with an ask |
| A seat took 20 KB, mostly an empty channel and copies of the TLS stream in futures | Both are boxed. We did not measure it again |
| Deriving the sites' keys counted as guests' work, and took twice a gateway's share | It does not count |

**Followers as gateways were not built.** With 20,000 open files, 31 voters seat 100,000 homes three times over. It would matter with fewer than about ten public voters.

## How a crowd collapsed

These are single runs of 31 voters and 100,000 homes on an idle machine with 32 threads.

| Build | Homes ready | Their calls |
|---|---|---|
| The budgets above, with 2,400 starts a second | 608 | All failed |
| With the first four fixes below, and 1,500 a second | 30,266 | All failed. The machine was full, and each home had three links |
| The same, with shared pairings | Not kept | None failed, at 271 / 581 |

So we know what the fixes gain only together, and on that machine they did not suffice without a cheaper generator.

1. **Each start hashed the empty view,** with a tree of 4.7 MB. So did every certificate that failed its check, which a liar could have used. The roster now keeps that hash.
2. **A line of polls never shortened.** A poll dates a view for 5 s. Once the line was longer, each answer was useless, and its guest's next poll went to the back. A guest whose poll has waited now keeps its place.
   `a_line_of_polls_that_is_too_long_for_their_dates_still_ends` shows it with 3,600 guests. To renew the nonce at the guest would save a poll, but could starve a thin link.
3. **Every idle home came at once,** after losing its link or hearing of a change, and dialled four times a second. In a crowd it now waits for its call or its minute, and its dials slow down to one in 4 s.
4. **Each report was offered to every busy seat,** and a full gateway searched all seats for each newcomer.

A late answer still makes a home open three links, since it cannot tell a slow fleet from a lying gateway. A gateway has no way to say that it is busy.

An outage on one machine showed only that 100,000 homes cannot share one address: half of the generator's time went into the kernel's search for free ports, and no call succeeded in the two minutes after it. The script now keeps no closed ports. We did not run it there again.

## Liars

4 of 13 gateways lied, and 10,000 homes started at 1,500 a second. No answer was wrong in either run, and both break the promise that calls finish.

| Machine | Calls at homes that timed out, of about 21,000 |
|---|---|
| 32 cores with a load average of 300 to 460 | 9,624, and a fifth still did after 55 s. With 31 voters, no liar and no shared pairings, 10,000 homes failed there too |
| 8 idle cores | 13, with p99s of 1,484 / 1,026 |

In the second, the slowest scans took the 1.5 s by which one liar delays each message, and the slowest updates three times that. A first update needs three views.
We guess that such a liar wins a race against a silent one, and so teaches the home to wait for it. It was not traced, and 100,000 homes were not run among liars.

## Memory

A heap profile of a voter that had taken ten changes found these.

| Found | MiB | Now |
|---|---|---|
| Every earlier roster, with its tables. A feeder with no follower slept through changes, and its board leads to all later ones | About 80 | It is woken |
| The empty view's trees | 23 | Gone |
| The text of `roster.toml`, its parse, and `roster.proof` in hex | Not measured apart | Both are read and written in pieces. A file that is just what the node would write is compared, and not parsed |
| Derived keys, in a list and again in a map that each change copied | Up to 20, by arithmetic | The list only |

Among 31 voters, the peak while all were admitted fell from 377 MiB to 205, and the submission from 31 s to 19–24. Other tables were shrunk [in the same step](wide-ids.md).
A home's peak fell from 81 MiB to 58, and from 72 to 53 after a restart, once its ages were paged and it built no empty tree.

**Not met.** Under load a voter has about 300 MiB, and peaks at over 400. We took no profile in that state. A checkpoint is about 35 MB and is copied at least twice, so suspect that first.
A home holds each key three times: in the change, by slot, and in the index by key, which only a gateway needs.

`roster.toml` is still written whole at each change, twice at a voter, and so are `roster.proof` and the changes at the head of three records of the log. That is about 75 MB a change at 100,000. To append would need a file whose head does not change.

**A voter that misses a round** fetches a whole view, which is 8 MB here. In each of two runs, voters failed calls as the load began, in one only three of them and for seconds, and so did one in two of three admissions. That fetch is our guess at the cause. A view as a difference would need a new message.

## Beside the 600

On one machine the homes, their 31 voters and one disk share everything, and the homes must share their pairings to fit. That leaves these questions.
Can 100,000 homes that each make every check be served beside 600 sites on real links, and do they return after an outage? How long does a change of a megabyte hold updates up when each voter has a disk of its own?

The mixed fleet ran with 121 voters and 479 followers, and ten machines of 8 cores ran the homes, for 11 minutes in all. The build had a fault in followers' polls, since mended, so their scans' p99 is high without homes too.
One run had the admission. The next had 50 s of starts, a minute of warm-up, 30 calm seconds, a region hung for 20, and 15 s later all voters killed for 3.
The checker would need tens of gigabytes for all of the second run, so it had all homes and 30 of the 150 machines: 2 million operations. It had all of the first.

| | Medians | p99s | Failed calls |
|---|---|---|---|
| Sites on fibre, before the homes | 36 / 222 | 223 / 364 | None |
| The same, beside them | 46 / 370 | 446 / 1,168 | **463 of 64,000,** and 4,898 in the minute of warm-up |
| Homes | 76 / 569 | 1,166 / 1,336 | **5 of 145,000,** and 4,547 in the warm-up |
| Homes, while a region hangs | 105 / 1,404 | 1,998 / 4,597 | **429 of 103,000** |
| Homes, two minutes after all voters were restarted | | | **Over nine in ten** |
| All 600 sites, in the 33 s of the homes' admission and 10 more | 75 / 401 | | **A sixth** |

A total took 54 ms at the median, and a scan of one slot 40. Their p99s were 117 and 80. The median voter took 0.61 of a core and 296 MiB, and wrote 70 GB a day. The highest peak was 474 MiB, and 645 after the restart.

| Aim | Outcome |
|---|---|
| No call fails | **Missed.** All 100,000 were ready in 50 s, and 5 of their calls failed in the calm. But 0.8% of the sites' did |
| The 600 within 1.5 times calm | **Missed:** 2 / 3.2 times on fibre. The medians were 1.3 / 1.7 times |
| Homes: 500 / 2,000 | **Missed** for scans, at 1,166 / 1,336. Met on one machine |
| A voter: 256 MiB and 70 GB a day | **Missed** for memory. Writes are at the limit |
| A home: 48 MiB | **Missed,** at 53 to 58 |
| Admitting all in 10 minutes, with no update held up for over 1 s | It took 33 s. **Missed** for updates: each change stopped them for 0.5 to 1.7 s, and 107,270 calls failed, 11,076 of them at voters |
| All homes back two minutes after an outage | **Missed** |
| A total within 20 ms of a scan | Met on one machine, and at the median here. The p99s were 37 ms apart |

[Some of these were traced later](homes-at-the-limit.md). What we saw then:

- Voters logged 189 times that they could not keep up, and 168 times that a peer's unfinished message held too much memory. Those are only each machine's last 40 lines. Both fit whole views of 8 MB, so a view as a difference comes first.
- `submit` sends each large change as soon as the last is in force. Failures grew with each, and nearly ended 3 s after the last. So sites probably never caught up in between, and `submit` should wait for them. Nearly all calls on thin links failed.
- After the restart, sites' updates began to succeed again in about 55 s, and nine in ten did at the end. A quarter of homes' updates succeeded at 55 s, and a tenth at the end. Nearly all their scans still failed.
  With 100,000 late polls, each on three links and repeated every 2 s, the 6,000 a second may go mostly on repeats. The rule that a late poll keeps its place was tested only with one link and no repeats.
  A gateway that could say "busy", and a guest that then stayed on one link, is the next thing to try.

A change of the roster while the homes are connected was not run.
