# Liars could have a cut sent again to every voter, until no round ended

**Found by** a model tester, with the lie `nag`. It came with [the reminders](lossy-links-with-f-down.md), and was never released.

**How it showed.** In the simulator, with f liars, no operation of the fleet of 600 finished in 10 s. Liars that only kept their shares back cost 0.9 s at most. Among 40 on links of 2 Mbit/s an update took 28 s.
With 40 real processes on thin links the longest update went from under 0.8 s to 3 or 4, and to 12 s on an overloaded machine.

**Cause.** Any member may send a cutter `Unvouched` and name every voter. Each asker had a ration of its own, so f liars had the cutter send 500 f cuts a second, most of which brought a share back.

**Fix.** The cutter also counts for each voter, whoever asks. A voter gets a cut again three times at once, and then once for each half of a reminder's first wait. The fleet's longest update is then 2.0 s, and that among 40 is 0.9 s.
The other new requests (`WantBid`, `Spent`) bring one message at most, to the asker, or a cut that is paced already.

**Tests.** `liars_that_ask_for_a_cut_again_fill_no_link` in `crates/sim/tests/overload.rs`, and `many_liars_have_a_cut_sent_again_hardly_more_often_than_one` in `caps/rations.rs`.

**Cost.** A count for each voter. With 13 of 40 down and a tenth lost, three seeds gave the same times as before. Those liars still double the fleet's median update, to 1.0 s.

**A failed attempt.** With no repeats at once, and a gap that doubled and grew with the links' queue, correct collectors were refused too, and `largest_values_on_full_links_finish` failed.
That test's first run has little slack: any change to the repeats moves its longest update, which was 62 s unpaced, and 52 to 98 s over six settings of this fix. The one that was kept gives 56 s.
