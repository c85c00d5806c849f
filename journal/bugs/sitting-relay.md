# A lying relay passed probes and sat on the real messages, and was never left

**Found by** a model tester, with real nodes and a liar that it had patched.

**How it showed.** Two of four sites were hidden, and one of the two public ones lied. It dropped every other probe, and held the messages until it passed the next, 470 ms late.
Half of the hidden sites' scans timed out, although the other relay was correct.

**Cause.** `nat/ways.rs` timed only probes, and asked of letters only whether they had come by the time of the probe. A relay can tell the two apart.

**Fix.** A letter bears its writer's time, under the tag. The reader notes how long each took, plus the unknown difference between the two clocks, and takes away the same figure for the probe. So an echo
says how much longer than the probe the slowest letter took, and no clocks need agree. The reader keeps those figures until the writer stops asking, since a relay can drop an echo that speaks ill of it.
The writer adds that lag to the round trip, and races a relay whose sum is over half a second (a second for bulk, which was never raced). Hiding probes among letters would not do: their sizes and times give them away.

The race had holes of its own:

- It left out the direct way, and for good any relay that had once lost letters. Both now have turns.
- A quick echo ended it. The slowest trip now counts for 2 s.
- The loser came back if it was first in the order, on the strength of a probe. It now has to win a race or a search.
- Each way found out alone. When one leaves a relay, the others that use it retry their first choice at once.

**The same kind.** A reader had one budget of answers for each relay, so a few liars that probed through a correct relay made it look dead to all. Each writer now has its own by each way (`nat/tolls.rs`).
The verdicts on who is hidden are in [a file of their own](captured-fleet.md). A `Hush`, a `Knock` and a `Call` concern only their sender. A lying reader can earn a correct relay strikes, which change the order. That was [a bug of its own](framed-relay.md).

**Tests.** `relays_that_pass_probes_and_sit_on_letters_are_left` in `crates/sim/tests/nat/lies.rs` has four lies at 4, 7 and 13 members, with f lying relays and one correct one.
`members_that_flood_a_third_with_probes_…` in `letters.rs` has the budget.

**Cost.** A letter has 8 more bytes, and an echo 4. A reader keeps up to 256 times for each writer and lane. A relay that repeats probes can draw five answers a second for each writer, beyond the 2,000 that it could before.

**A first version** took a step of the race at every slow echo, and broke the limit of `a_network_that_has_become_slow_for_all_…`. After four steps a race now slows down as other probes do.

**Left.** A liar can win a race with a quick probe, and takes about a second to find out. So eight lying relays of nine stalled the first operations after they began,
until [ways were spread over the relays](../routes.md#many-lying-relays). Another cure would send copies of letters by several relays during a race, which the readers' numbers already allow. That makes work when the whole fleet is late.
It was tried once and dropped. For 5 s after a slow echo, small letters also went by up to 16 other relays, within 1,000 copies a second. The worst of that test's rounds still took 5.8 s, and eight of twenty took over 1.5.
A reader times only the first copy, so copies hide the liar, which is kept until they stop. Readers would have to time and count each relay's copies apart, which was [tried later](../routes.md#many-lying-relays).
A relay is also kept if it delays letters by less than half a second, which made operations take up to 1.1 s, or loses one in 5 s.
