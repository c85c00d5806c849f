# When f voters started on empty disks, a quorum that needed thin ones saved nothing

**Found by** a model tester, on 600 real voters, and then on 13.

**How it showed.** No update was saved for 18 s, and in another run for over 21. Among 13 it took 21 to 34 s, where the bytes need at most 5.4. With one disk fewer it took under 1 s.

**Causes and fixes.** The time went into the round that was open at the fault, and the next few. None of the fixes needs a new message.

| Cause | Fix | Test in `stalled_rounds.rs` |
|---|---|---|
| Every owner took the stalled round for a lost entry, and repeated its whole value every 3 s | **No repeats** into a round that a peer has cut. An entry that missed the cut gets its whole wait in the next round, and an owner that is passed over one plea a round | `no_owner_sends_its_value_again…` |
| A voter that was called back had missed the wave, and fetched it as whole values, each ten times its difference | Its sources and row mates send it **the open wave** as they had it, at most once a second | `a_voter_that_is_back_is_sent_the_open_wave…` |
| What it still fetched was not compressed | Values are **packed** for a peer that is slow or absent, and for all while the quorum is bare. They keep their signatures | `a_slow_voter_gets_the_values_of_a_cut_packed` |
| It had missed who the incumbent is, so it left that one's cut waiting for the turns of many others, with its link idle | A slow voter that a quorum needs serves any cut at once. Every seal also needs a quick correct voter, which keeps the turns | `a_needed_slow_voter_vouches…` |
| It kept the rank that it had before it said that it is slow, stood in, and was sent every voter's shares | It takes its rank again when it says so | `a_voter_that_says_it_is_slow…` |

**What each gains.** These are the longest times with no update, in seconds, for 25 simulated voters and 12 seeds.

| Change | The median seed | The worst |
|---|---|---|
| None | 17.1 | 25.1 |
| No repeats | 7.5 | 18.3 |
| The open wave | 10.6 | 22.5 |
| Packed | 7.8 | 14.7 |
| No repeats, and the open wave | 5.0 | 13.8 |
| All three | 4.4 | 13.7 |

The fourth fix took the worst of five seeds among 85 voters from 6.2 s to 3.4, and left the others at 3 to 4.

**Test.** `updates_go_on_soon_when_empty_disks_make_a_quorum_need_a_thin_voter` has 25 voters, and a link that shrinks with the fleet. It was the expected failure, and has the same seeds and limit.

**Cost.** A supplier compresses what it sends to slow peers. An entry that is lost while a round is open is repeated one wait after that round, and not during it.

**What failed.** Stand-ins that repeat the cut which they have vouched for, [again](bare-quorum-with-starved-voters.md#what-failed). Alone that gave 12.4 and 17.3 s, and with the three 4.4 and 8.3.
But among 64 and 85 voters it gained nothing, and each variant kept one scripted test from reaching its case, so it was left out.

At first an owner's own cut stopped its repeats too, so one that was cut off never pleaded. `an_owner_whose_updates_met_outages_soon_repeats_a_lost_entry` caught that.

**Not built.** Fetching values as differences would be three times smaller than packing them, but needs a new kind of answer.

## What is left

On 600 real voters, in one run each, no update was saved for 14.4 s, against 27.7 with 0.5.0. The aim is 8. One round took from the third second to the twelfth.
Several thin voters came back two to seven rounds behind, and one still lacked the last view after 9 s. So the stage that misses is that voter's fetch of a whole view.

The simulator does not show this. With a view of 900 KB, a link of 3 Mbit/s and a feed that had stopped, the fetch took 1.5 s and the stall 3.6.
Letting a needed voter pass the wiped ones at its supplier changed nothing there, and was left out. Handshakes and TCP's slow start on far links are suspected, since they make requests time out.
