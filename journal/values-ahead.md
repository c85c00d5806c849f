# Values ahead

**The problem.** A scan of 600 slots ends with 1.2 MB crossing to the client. In a prototype on 150 two-core machines, that hand-over took 16 ms at p99, and 3 once the values were sent while the poll was out.

| Option | Verdict |
|---|---|
| A standing stream of values to each client | It sends to clients that are not scanning, and needs a second request to stay in step with |
| Name values by slot and seq | Wrong: an equivocator has two values for one seq |
| **Send them inside the scan's own answer, and name them by digest** | Chosen (`7d6f2ae`). A token says what the client holds, so a node that forgets one loses only bytes |

**On the fleet it gained nothing by itself.** These are single runs of 600 nodes on 150 two-core machines, whose noise is about 4 ms:

| Scans | Scan p99, ms | Cores of a machine's load generator |
|---|---|---|
| Release 0.3.0, changed slots only, two runs | 77, 80 | 0.06 in the first |
| Values ahead | 78 | 0.08 |
| A plain `GET` of CBOR, on the same build | 75 | |

Our wrong guess was that the prototype's 16 ms would carry over. These machines were faster, and a node already encoded its view during the poll. The tail was the poll and the wait for a certificate.
It stays the default because no value travels twice, and because the transfer leaves the scan's end, which must matter more where the client's link is slower than loopback. That case was not timed.

**Making it cheaper.** These are the rows `scanner` of `cargo bench -p stillframe-api`, for 600 values of 2 KB, as the ranges of three runs in µs. The builds ran side by side on a busy machine.

| Build | Slots changed | Node's processor time | Client's | From the quorum's answer to the scan's end, median |
|---|---|---|---|---|
| At first | All | 1,400 to 1,450 | 990 to 1,050 | 590 to 940 |
| `33b4a4c` | All | 1,130 to 1,230 | 730 to 770 | 400 to 540 |
| `6a37140` | All | 1,230 to 1,320 | 750 to 840 | 570 to 770 |
| At first | A tenth | 730 to 740 | 480 to 490 | 570 to 580 |
| `33b4a4c` | A tenth | 560 to 580 | 340 to 350 | 360 to 380 |
| `6a37140` | A tenth | 520 to 540 | 290 to 300 | 320 to 330 |

`6a37140` lists only the changed slots in a scan's end. That loses 0.2 ms where all change, but naming each of 10,000 slots took 550 KB a scan. `33b4a4c` has these changes, which were not timed one by one:

- The client walked each item twice, to find its end and then through serde. That was over a third of its time, and three times the kernel's copy.
- The server read the cold end of each value, to look for claims. The digest tells that.
- An update's head and body left in two writes, and the server set `TCP_QUICKACK` after each request. Both are gone, and an update's 0.11 ms at the client did not move.

**Tried or weighed, and dropped.**

- The load generator is 6 to 7 ms late at p99 under every way of scanning. Its longest piece of work is under 1 ms, so we take the rest for waiting on a core.
- An update takes a ticket first, which doubles its requests. A client could reuse its last ticket if the node had issued none since. But an update that is refused for that must be ordered against later ones
  that were not, and we estimate the gain at 0.004 core a site.
- In Python, a scan with values ahead takes 4.7 to 5.2 ms of processor time, and a plain one 2.5 to 2.7, since each slot is decoded twice. Keying the stock by digest alone and building it with comprehensions gave 5.1 to 5.4.
