# What became of the leads about disks and rosters

Model testers read or glimpsed these, and had no time to show them.

| Lead | Result |
|---|---|
| A lost sector with a lost receipt | Real, and [fixed](bugs/lost-sector-passes-for-torn.md) |
| Alignment over 4 KiB | Real, and [fixed](bugs/large-alignment-stops-node.md) |
| Evidence and `roster.proof` are shown before they are saved | Real, and [fixed](bugs/shown-before-saved.md) |
| `/readyz` at a retired node says `catching_up` | Real, and [fixed](bugs/watch-at-retired-node-never-ends.md) |
| Over f disks from before a change; two rivals both chosen | [Open](bugs/old-disks-from-before-a-change.md), and beyond f. The second was only read |
| A joining site with a withdrawn file shuns a correct member | Gone, in one run: it now follows the fleet, and shuns no one |
| Rosters over 16 changes apart are compared only by their first | No harm in one run. That site came back 18 changes later, and caught up. No certificate passes under a rival any more (H9) |
| A refused `submit` clears `unsubmitted` | Real, and [fixed](bugs/restart-enacts-refused-change.md) |
| `submit` counts a site that has just died | Real, and [fixed](bugs/submit-counts-dead-site.md) |
| An empty, unsigned salvage around a change | Not seen in 3,238 salvages across 25 changes. By the code, a node that holds only a hand-over gives such slots, with the values in `proof.beyond`, which `roster restart` reads |
| A salvage of 18 MB times out | Real, and [fixed](bugs/large-salvage-times-out.md) |
| A site that follows a restart keeps no old log | Real, and [fixed](bugs/follower-keeps-no-old-log.md) |
| `upgrade` overlooks a dead timer and a bad `node.toml` | Real, and [fixed](bugs/site-passes-for-ready-to-upgrade.md) |
| The steps for a lost disk omit the token and TLS files | Real. The runbook has them now |
| A log that is cut between two writes, with no receipt, passes as sound | True by the code, and the docs were wrong. It is byte for byte a whole earlier log, so it is an old disk |
| A region's subtotal becomes a member with no note | Real, and [fixed](bugs/dotted-placeholder.md) |
