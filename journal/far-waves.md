# Waves where every hop is slow

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** With every site on a cellular link, acknowledgments should take at most 750 ms. Figures are simulated p50 / p99 in ms, with
`measure --telemetry --regions 1 --round-trip-near 80ms --loss 0.5 --link-mbit 20 --jitter 1ms`: two or three seeds at 100 members, and one at 600, with few scans.

**Where the time went.** A round is ten hops of 40 ms: the certificate to the owner, the entry to the lead, and four each for the seal and the vote. The slowest updates wait
for one round and ride the next, so that alone is 800. Claims were skipped already. A trace at 100 members showed 100 to 210 until the cut, 275 to 400 for the seal and 190 for the vote.
The seal is slow because a wave reaches each voter over a hundred connections. One of them has nearly always lost a packet, which TCP sends again after 280 ms.

| Attempt | 100 | 600 |
|---|---|---|
| As it was | 925 to 973 / 1,316 to 1,336 | 1,310 / 1,741 |
| Voters fetch a few missing entries at once (`f6f8410`, kept) | 874 to 906 / 1,232 to 1,266 | 1,251 / 1,683 |
| Owners sign when the votes are called, and the lead cuts as soon as it has the certificate | 792 to 807 / 1,351 to 1,412 | |
| The same, with three entries in flight, and differences from the batched value | 771 to 811 / 1,231 to 1,373 | |
| The same, and owners sign by a timer if that call is late (`1ac8734`, kept) | 790 to 815 / 1,053 to 1,064 | 1,120 / 1,427 |
| That, and the lead calls every voter directly (`7d3bfbd`, taken out) | 581 to 604 / 982 to 1,036 | 1,485 / 2,207 |
| That, without direct calls, and voters ask two neighbours at once | | 1,090 / 1,445 |
| Or they fetch up to 32 entries at once | | 1,101 / 1,440 |
| Or relays wait less, and the timer is shorter (`d4f01ea`, kept) | 800 to 805 / 1,049 to 1,053 | 972 / 1,208 |
| The next wave is sealed during the votes too (`7281867`, taken out). Measured with both fetching changes | 747 to 773 / 1,133 to 1,138 | 985 / 1,497 |

**Signing during the votes needs no new rule.** An owner still signs once a round, with that round as the seq, and the entry is certified in the next. We had thought that R1 forbade any overlap.
No message announces it either: the lead never waits, an owner that misses a cut is from then on a wave ahead, and soon all are.

**The first version made the p99 worse.** A few owners in a hundred missed each cut, as a lost packet had held up their call for votes, and each miss costs a round.

**Direct calls** save two hops of four, but 600 calls and 600 shares take a link of 20 Mbit/s longer than that. **Sealing during the votes** made up to 3.5 rounds a second and no shorter waits.
A batch is then certified after its coding's round, so every value would be written whole.

**The cost** is more waves and smaller bundles. At 600 with the full load, messages an operation went from 7.2 to 11.3, and the median node sends 550 KB/s. Acknowledgments there went from 1,335 / 2,528 to 981 to 984 / 1,254 to 1,277,
and scan p99 from 363 to 361 to 367. With 100 real processes, one run each, acknowledgments went from 982 / 1,392 to 821 / 1,130, and scan p99 from 336 to 351.

**Polls' detours** had meanwhile grown quicker, for the sake of lying portals. On these links they filled the portals' and the heads', and at 600 scans failed. With no direct questions the scan p99 was 539 to 855.
With the old wait before a hedge as well, it was as above (`7ed5147`). Only a run of 600 with the full load shows this, and no test is that large.

**750 ms is still out of reach.** A round is now eight hops and one fetch, and the slowest updates wait for two rounds and for their spreading.

**The fleet did not confirm the gain.** With all 600 real nodes on such links, acknowledgments had 1,427 / 2,533, and the last release 1,395 / 2,023 on other machines. A round took 800 ms. We did not find out why.
