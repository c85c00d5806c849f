# Leads from the search for what one liar can do

A model tester listed these, most from reading alone.

| Lead | Result |
|---|---|
| A restarted node never musters | Real, and [fixed](bugs/restarted-node-never-musters.md) |
| A late hand-over may need no liar | Real, and [fixed](bugs/late-hand-over.md) |
| Forwarded messages can be replayed, and forwarding flooded | Real, and [fixed](bugs/forwarding.md) |
| Raw floods by a member | Real for datagrams, and [fixed](bugs/floods-by-a-member.md). Many liars can still fill a link |
| An owner can be left out for 3n rounds | Real, and [fixed](bugs/owner-left-out.md) |
| Two signed rivals delay the choice | Real, and [fixed](bugs/rivals-leapfrog.md) |
| Evidence that fails `verify` | Real in the server's tests, and [fixed](bugs/evidence-of-a-later-roster.md) |
| A collector's `announced` is not pruned while the fleet is idle | It grows only with seals, which are now [bounded](bugs/idle-memory-growth.md) there |
| An unsaved proof is kept too long | Real, and [fixed](bugs/unsaved-proof-replaces-later.md) |
| A lying reader earns the correct relay strikes | Real, and [fixed](bugs/framed-relay.md) |
| The credit for repeats of a cut grows while the cut stands, so liars could save it through an outage | So it reads in `agree/reminders.rs`, and was not run. Each asker is still held to its budget for `Chore::Repeat`, and a new cut ends the credit |

`crates/sim/tests/sealsmith.rs` passed 20,000 seeds: 16,000 with four members, 3,000 after a change of the roster, and 1,000 with 13. CI's sample has 34 and 401.
It then passed 16,000 in which the roster changes while the liar acts: 14,000 with four members and 2,000 with 13. The liar makes the hand-overs, and speaks under both rosters.
In 10,464 of them a member entered the next roster before the liar fell silent.
After the fixes for outages it passed 20,000 again: 10,700 with a change meanwhile, 2,000 after one and 7,300 with none. Of those, 1,000 had 13 members.
