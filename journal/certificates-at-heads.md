# Heads make the certificates

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Once most voters have voted for a ballot, a poll's answers name it, and a scan must wait for its certificate. That went from the heads to the lead and
back. So the slowest scans paid a round trip between regions, and every fault of the lead's reached scans: a lead that hung, dawdled or hid certificates.

| Option | Verdict |
|---|---|
| Depose a slow lead sooner (`lead/pace.rs`) | As it was. A lead just under the limit keeps its place, and each change costs a stall |
| Every voter sends its vote to all | n² messages a round. Not built |
| Heads send their sums to each other, and each adds them up | About n more messages a round, and one pairing a head, which it would have spent on the lead's certificate. Kept (`e4e0bfa`) |
| Heads also form seals and claims | Would save two one-way trips of a wave, which we put at 5 to 10% of an acknowledgment. Not built |

A certificate is the same whoever adds it up, so no rule changes. A head tries each ballot once, and leaves bad sums to the lead. With 12 members or fewer, each voter is
its own head, and this would be all-to-all, so it is off.

**Simulated**, with 100 members in four regions. Scan p99 in ms:

| | Before | After |
|---|---|---|
| No fault | 39.8 | 33.8 |
| The lead hangs | 142 | 34 |
| `dawdle` | 76 | 34 |
| `hide` | 86 | 34 |

**The wrong guess** was that this would move the real fleet's p99. On its first run there it gave 218, against the release's 188. That tail had another cause: see [portals](portals.md).
With both changes, the longest scan after the lead's machine hung or was killed was 208 and 216, where it had been 353 and 487 on faster machines.

**What it leaves.** A lying lead can name lying heads, which give their sums only to it, and then dawdle. `pace.rs` stays for that. A test covers it by filtering messages, but no liar does it, so
`dawdle` and `hide` now measure nothing above 12 members.
