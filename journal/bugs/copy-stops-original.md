# A stray copy of a node stopped the original, or was not stopped

A model tester found three cases, with a copy of a running node's folder on other ports.

| Case | Cause | Fix |
|---|---|---|
| The copy is sent an update at once, and both stop | It could sign before the exchange of cards had ended, and the original halts on a value that it did not sign | A process signs nothing for 3 s after its first meeting, if a peer has handed it the card of another |
| The copy's clock is slow, and the original stops | The elder was chosen by wall clocks | Each states its own age when it first saw the other. Both compare the same two numbers, so just one stops |
| Peers meet one by TCP and one by UDP, and neither stops | A meeting by TCP left the other's UDP session, so it never shook hands again | That meeting now ends the session |

**Tests.** `tests/cluster/twins.rs` and the unit tests in `crates/node/src/transport/twins.rs`.

**Cost.** A card names the folder and the port that its process holds, in this boot. A restart that gets either proves that
the last process is dead, and waits for nothing. After a reboot, or on another machine, the first update takes up to 3 s longer.
After a blackout no peer holds a card, so no one waits. The cards changed, within wire 7.

**Rejected.** Letting the original go on after it sees the copy's value: the copy's update would still have been acknowledged,
over the original's. Putting the current age on the card: a card is old by an unknown time when it arrives, so each of two
that start together could take itself for the younger.

At first only the folder counted. A node on a wiped disk then waited too, and in the benchmark's check so many of its updates
overlapped that Porcupine ran out of time.

Comparing only ages let [the earlier of two stop](earlier-twin-stops.md), and 3 s was too short for [an original that is far away](copy-outruns-far-original.md).

**Left.** If the exchange takes longer than the wait, or no peer reaches both, the copy may sign, and then both may stop.
