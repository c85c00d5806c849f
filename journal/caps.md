# Every cap, and what happens when liars fill it

The old core could be stalled through its caps, so someone who had not written the new one read each cap, queue, cache,
budget and message size in it. The questions were: who can fill it, what is lost then, and does progress rest on that?
The tests are in `crates/sim/tests/caps/`. In them a script speaks for the liars, and an operation has 5 simulated seconds.

Every place that a peer has to itself held. The faults were in what peers still *share*: one budget, one space of job
names, one count of evictions, one store of shards and one set of pins.

## Found, with a test that failed first

| Liars | What they did | What followed | The fix |
|---|---|---|---|
| 1 of 4 | Supplied a batch that names slot 60,000 | Every correct node panicked | A fetched batch must fit the roster |
| 5 of 16 | Offered cuts of old rounds, in which each was first | Each pushed another out at once, which doubled the time that a cut may hold its place to 2²⁰ steps. Three cuts then stopped the fleet | Lapsed cuts are dropped. Only the current round's first cut pushes an old one out, and old ones do not count |
| 1 of 16 | Offered a new cut each millisecond | Cuts asked before views in each turn, and had the whole budget. The node never caught up | Jobs take turns at the budget |
| 1 of 16 | Gave a batch the id of the job that asks for views | The batch took each of that job's turns | Jobs' names have two kinds, and a batch yields |
| A row of 3 | Showed a true view, and kept its values | The search began again with the row each time | The search lasts until the snapshot is as high as the best certificate was. A peer has one answer for each request |
| 5 of 16 | Took the pins | A node that asked for a pin got no view at all until the next was due, which is 50 s for 2.4 MB | It gets the newest view, unpinned |
| 1 of 4 | Had a voter store 24 MiB of shards during an outage | The voter took only uncoded cuts, and no correct cutter made one. Then its vouch was not among the four that it sends again | Cuts are uncoded after 8 steps. Renewals need no room. A repeated cut is answered with its own vouch |
| 13 of 40 | Pleaded with one voter, then did not vouch | Each stand-in was refused in turn: 3.4 s, and more with n | A cutter cuts once more, with the highest plea that it was sent |
| 5 of 16 | Held the places for cuts through an outage of 5 minutes | A place's time had doubled all along, and correct cuts waited for it afterwards | Cuts that wait get a step each, in turn |
| 1 of 4 | Won each round with a cut that had waited for its turn | That wait was timed as part of `to_seal`, which sets the wait: rounds grew from 30 ms to 1.1 s | Only the first cutter's cut is timed. `a_cutter_that_wins_every_round_…` in the traces shows it |

## Found by reading, and fixed with no test of their own

- A peer could pad an answer that had one useful entry, stay the job's helper, and stretch its own timeout fourfold with each
  four answers. Now padding does not count, and a job's waits stretch at most fourfold.
- A hand-over's signers do not sign its batch's id, and it never lapses. So after any roster change each liar could show eight made-up
  ones, each with a fetch, or replay the true one for a pairing a message. Now a peer may show one each 5 s, and their
  fetches go only to their showers, on a budget of their own.
- A hand-over's gathering went on asking for values that the snapshot had passed since.
- A correct peer's seal could lose its place to that peer's next, on a link that needs over 5 s for it. Showing it again now renews it.
- A recap of 100 bytes drew 64 proofs, 50 times a second. Now it does so once a second.
- An offered cut could hold a megabyte of bitmaps.

## What the reading got wrong

It saw that a certificate which `fetch/views` has no room for is news each time that it comes, and took that for brief. With the
least caps, collectors passed one back and forth without end, in one of 400 seeds with roster changes. The cure is to pass on
only what is kept. A peer may now have ten such certificates checked a second.

## Left open by the reading, then reproduced and fixed

The tests are in `rations.rs` and `rosters.rs`.

| What one member could do | Before | The fix |
|---|---|---|
| Miss thousands of roster edits | It was sent a note of 1.7 MB, which no link carries | The history goes in notes of 768 KiB, round and round, so nobody has to ask for a lost one. Checked changes are kept by digest, so only the operator can add to that store |
| Keep asking for the history | 120 MB in 10 s | 128 KiB a second for each peer |
| Answer for a hand-over with chunks of rubbish | It held the fetch for all 1.2 s that it went on, at 100 members | Each answer has the view, so each value is checked as it comes, and kept. Each chunk's peer is picked afresh, by strikes |
| Send 1,000 probes, pleas or lower certificates a second | 1,000 answers, signature checks or pairings | `base/rations` |
| (No liar) Start a fleet | Status counted three of four as not voting, until the next census | A vote in a newer certificate outweighs a poll's word |
| (No liar) Lose power just after a proof of equivocation | It was stored on the driver's next 1 s tick | The core gives it out in the turn that finds it. This was read, not reproduced |

A hub's word on who abstains, and on being crowded, went unchecked. Now that [hubs take turns](hubs.md#hubs-by-turns), a voter abstains only if no other hub
has lately said otherwise, and crowding needs most reports to agree. `false-alarm` then costs nothing.

Unpacking a difference is now rationed for each peer. The second reading found that polls for past ticks could make a hub ask 7,500 times a second, and spend its ration at its
voters. A hub now asks once a tick over time (`polls_for_past_turns_do_not_spend_a_hubs_ration`).

Two findings needed no change, and now have tests:

- **Hubs' questions** were rationed already, by rate and by size, in `read/reader`.
- **Any member can keep an idle fleet making empty rounds.** At 16 members it gets 34 a second, and 33 by writing. Others' operations finish meanwhile.

## Not fixed

- **A visit (H7) carries one note.** A member that has missed over 1 MiB of changes, and has no link left to any member, needed a new roster file. That was [fixed later](bugs/long-history.md).
- **Forwarding for hidden members** could be repeated, dropped and flooded. That was [fixed later](bugs/forwarding.md).

## The caps

The sizes are those at the time of writing. Each module states its own.

| Where | Cap | When liars fill it |
|---|---|---|
| `base/rations` | For each peer: a probe each 0.1 ms × slots, a plea each 10 ms, a lower certificate each 100 ms; 8 saved up | Only their own go unanswered |
| `agree/cuts` | One offer a cutter; 4 MiB for their slots and seqs | They replace their own |
| | 3 cuts gathered, for a time that doubles | Those admitted least go first. Once it has doubled, a fourth is served for a step in turn |
| | Vouches, ever slower in a round | Each cutter's first goes before any one's second. This bounds the kernel's seals, the voter's shares and a recap's ids |
| `agree/seals` | 8 offers a peer; 2 pairings a turn | Only their own wait. A false one is a ban |
| | One lasting seal a peer each 5 s | Recaps show the rest again |
| `agree/collector` | 8 shares a voter, up to 3 rounds ahead | They push out their own. A bad share costs one search, and convicts |
| `agree/voter` | 4 shares sent again | The vote goes first, then renewals. A cutter gets its own by asking |
| `agree/pleas` | Two entries a slot, and 8 MiB in all | Only signed ones count |
| `agree/recaps` | A peer is answered each 20 ms, with 8 seals | Only their own go unanswered |
| `agree/probe` | 48 witnesses, one round trip | They cannot hold it open, and a plea passes it by |
| `fetch/fetcher` | Two budgets of a request each 4 ms | A request waits 4 ms for each other job in its line |
| `fetch/batches` | 4 finished batches | A cache. Jobs, vouches and seals hold their own |
| `fetch/views` | 16 certificates; one view, for 4 tries; one value a slot | The best is always kept, and values outlive a try |
| `fetch/supply` | 8 requests a peer, which beyond 3 MiB in all name 256 entries a peer, and as many that are put off; [allowances](allowances.md) | Whoever has had least goes first. A request that is cut short is answered in part |
| `fetch/pins` | 8 pins and 3 recent snapshots, or fewer beyond 16 MiB of each | A slow node gets an older pin, or none |
| `spread/pool` | 12 entries and 12 parked differences a slot, of 256 KiB each. Beyond 16 MiB in all, an even share or the newest entry | A cache. Cuts fetch, and owners plead |
| `spread/relay` | One entry a row mate, relayed twice a round; 6 sources a row | They hold up their own |
| `spread/evidence` | 256 proofs a peer, or its share of 4,096; one checked each linger | Peers take turns, and a false one is a ban |
| `read/intake` | For each scanner two polls of its own and two passed on; one question a turn, and two a second out of turn | A liar in the block can push out one that was passed on, which costs a hedge |
| `read/hub` | 256 questions for 4 s | Questions are paced by the intake |
| `read/reader` | A budget for each hub | Only their own go unanswered |
| `read/scanner`, `pings` | 16 unserved polls, 64 kept; 32 pings | Only this node adds to them |
| `handover` | One offer and one request a peer; a favour each 20 ms; 128 KiB of history a second | Their own |
| | 64 early messages, shared | What is lost is sent again |
| Kernel: shards | 24 MiB | Uncoded cuts and renewals go on |
| Kernel: writes | 4 unsynced | Nothing is signed until the disk catches up |
| Kernel: views | 4 voted for, 4 seals guessed from | The view is fetched |
| Kernel: answers | One a member, of at most 64 ids more than the seals held | Their own |
| Node: between threads | 128 KiB a peer, taken in turn | Their own |
| Node: datagrams | For each peer 4 split messages, 16 held, 3 sessions, 2 handshakes in 4 s | Their own |
| Node: TCP | A queue a link; 32 MiB for all queues, and for all inboxes | The longest queue is halved, and the slowest sender cut off |

## Message sizes

`Message::bytes_max` is 1 MiB and 1,536 bytes a slot.

| Message | At most |
|---|---|
| Shard | 64 KiB × slots ÷ the shards needed, and up to a quarter more: about 240 KiB for each 160 voters, which is what the cap allows for |
| Entries, hand-over values | One chunk of 768 KiB and one value. The second also has a view |
| Bundle | 256 KiB and one value |
| View, batch, request, cut, probe, question, answer | Under 70 bytes a slot |
| Proofs | 64 of under 400 bytes |
| Recap | 32 bytes for each seal of five rounds |
| `Note::InForce`, `Note::Changes` | 768 KiB of changes, or one change |
