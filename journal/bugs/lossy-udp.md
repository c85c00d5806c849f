# A line that lost most datagrams never fell back to TCP

**Found by** a model tester, with a line that passed ten datagrams a second, and with 60% lost at random.

**How it showed.** With one site of four down, two thirds of the updates failed at all three others, for good. With no UDP at all they took 0.1 s.

**Cause.** Messages went by TCP only while a path was silent, and any one answer ended that.

**Fix.** The recipient sees what is lost by the gaps in a session's nonces (`datagram/quality.rs`). It keeps a score that grows while over a fifth is lost, and then tells the sender. Both ends
send by TCP too, until the path has been sound for 30 s. A long gap counts as three losses, so one outage does not set it off. Such a path earns no extra dials, as a silent one does, because an
overloaded fleet loses datagrams everywhere.

**Test.** `a_path_that_loses_much_but_answers_takes_detours_at_both_ends_until_it_has_mended`. A path that loses a tenth still takes none. With real nodes the longest operation took 0.1 s
at 60%, and 0.2 s at 18%.

**Cost.** New flags in a datagram. Small messages travel twice on such a path. It takes about a dozen arrivals to notice, so an idle pair notices only once it is used.

**It made thin lines worse, until [a later fix](thin-line-carries-twice.md).** A model tester gave one site 120 kbit/s and a short queue, with another of the four down. The drops of
the full queue make the path count as poor, and the copies by TCP keep the queue full. The test for lossy paths and the one for [narrow paths](narrow-tunnel.md) each seem to be enough for that.
Each row has three runs of real nodes on a busy machine, or four for 0.2.0.

| Build | Updates that failed |
|---|---|
| 0.2.0 | 0 to 6% |
| As it is | 14 to 52% |
| Without the test for lossy paths | 37 to 91% |
| Without the test for narrow paths | 39 to 100% |
| Without both | 0 to 3% |
| Without smaller segments after a stall | 31 to 100% |
| Lossy only above a half | 53 to 78% |
| That, with 30 tries for a path that has carried a full datagram, and 30 s between trials | 23 to 43% |
| That, and lossy for 3 s in place of 30 | 1 to 78% |
| By TCP alone on a poor path | 1 to 41% |

None was kept. Without both tests, throttled and narrow lines stall for good again, which is worse. TCP alone would also cut off a peer to which no connection opens.
