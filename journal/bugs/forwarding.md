# A relay could repeat or drop a hidden member's messages, and any member could flood a third through one

**Found by** a model reading the code ([caps](../caps.md)). A simulator test showed the replay.

**How it showed.** A forwarded message was taken again a minute later, and charged to its writer's rations. Five lying relays that were nearest got 99.6% of a hidden member's
messages. One member could have a public one put 8.5 MB a second into its queue of small messages for a third, which pushed out the relay's own.

**Cause.** The tag covered no number. The relay was drawn by distance, whatever it delivered. Forwarding had one budget for each writer, and no place of its own in a queue.

**Fix.**

- A letter names its reader's process, and has a number that this process takes once (`nat/letters.rs`). No clock is involved. After either end restarts, the writer learns from an
  echo where to go on.
- Each probe names the letters that went its way, and the echo counts those that are missing. So a relay that returns probes and drops letters is left too, and comes last for other recipients.
- A relay rations each pair of writer and reader, and much more tightly once all writers together have spent the reader's rate (`nat/tolls.rs`). In a queue, forwarded messages have a part of
  their own, in which the heaviest writer loses.
- A reader has the relay drop a writer's letters for as long as it would mute that writer's connection, and for 5 s after a forged one.

A model tester found that the first version kept a slot's numbers when its key changed, so a liar that had used the last one blocked its successor. They now go with the key.

**Tests.** `crates/sim/tests/nat/letters.rs`, `five_lying_relays_of_six_…` in `ways.rs` beside it, and `a_flood_that_is_forwarded_…` in the transport's tests.

**Cost.** 25 more bytes a letter. The first letters to a peer wait a round trip for an echo. Letters to a process that has restarted are lost until it writes or
echoes. On a link that loses many packets, a way moves from relay to relay.

**Left.** A relay can still delay each round trip by half a second, or by twice what the others take, and drop one in 5 s, without being left. Each lying relay costs a way up to about a second before it is.
