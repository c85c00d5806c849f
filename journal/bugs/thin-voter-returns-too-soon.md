# Thin voters kept returning to rounds that they could not follow

**Found by** a model tester, on real processes.

**How it showed.** Five of 16 voters were put on 200 kbit/s, with values of 300 bytes. Their calls timed out for 20 s. Their logs showed each leaving the rounds three times.

**Causes.**

- A voter came back after three quick views. A view of small values is quick on any link, while the rounds' own messages need several times that link.
- It took up to 9 s to leave. A full line drops most packets and leaves TCP nothing, so no bundles came to show the lag. Its polls were repeated until they succeeded, and too few pongs came to raise its round trip.

**Fix.**

- The second and third quick views must carry about 12 and 36 KiB. The voter asks its sponsor for zeros to make that up (`lifeline/ballast.rs`). The early trial of a distant voter takes the same three steps. After a failure it rests for four times as long as that view took.
- Three pings on end that are lost, or 125 ms slower than usual, show a clogged link too.
- An entry that lapsed on its way is signed again with the next ask.

| Real processes, on a busy machine | Calls that failed | Of those, begun after 5 s | Seconds to leave |
|---|---|---|---|
| Before, one run | 24 | 18 | 3 to 8, and twice more |
| With ballast alone, one run | 11 | 1 | 5 to 9 |
| With the pings too, two runs | 0 | 0 | 2 to 3 |

The last change brought the longest update of `thin_voters_time_out_when_a_load_begins` from 6.9 to 5.6 s, so that bug stays open. There the voter needs 2 s to leave, and two views of 400 KB.

**Tests.** `small_values_do_not_lure_it_back_while_its_link_is_thin` and `one_whose_pings_and_values_are_lost_leaves_although_its_polls_are_answered`. Each fails without its part, and so does the older `one_whose_link_stays_thin_is_spared_an_early_trial` if every view counts as only far.

**Cost.** Ballast takes up to a fifth of a thin link. No message changed, but a sponsor of 0.4.0 sends no ballast, so during an upgrade a voter with small values stays out until it asks a newer one, a quorum needs it, or its hourly trial comes. It changes its sponsor each minute.

## The fix kept modest links out

A model tester found that a voter on 1 Mbit/s, among four, stayed out after a blip of 8 s, though it had followed the rounds with ease. Ballast had to come at about 2 Mbit/s whatever the fleet.

It now has to come only at the rate that the rounds' small messages need, by an estimate from the number of voters and the rounds' pace (`ballast::time_for`). Two thirds of that earn an early trial. `one_whose_modest_link_can_carry_the_rounds_votes_again_after_a_blip` failed before. The end of a [draft](needed-thin-voter-is-flooded.md) still takes the fixed rate, which costs only speed.

## Attempts to leave sooner as a load begins

In `thin_voters_time_out_when_a_load_begins`, the voter leaves after 2 s. The fleet is young, so the entry that it then signs has lapsed, and its update needs a second view. Leaving sooner would mend both.
The figures are the longest update in seconds, from `stillframe-sim measure` with that test's flags, for seeds 0 to 3. None was kept.

| Change | Seconds |
|---|---|
| None | 5.6, 8.1, 5.5, 5.5 |
| Quicker pings while it is two rounds behind | 6.0, for seed 0 |
| It needs no sign of a clog once it is four rounds behind | 6.2, 5.9, 5.5, 5.5 |
| Half the patience | 5.6, 8.1, 5.1, 5.1 |
| Both of those | 5.4, 5.7, 5.1, 6.2 |
