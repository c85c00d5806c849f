# Failing closed

Three known wrong answers had one shape: a node that could not be sure went on as if it were. Patches had narrowed each. Here each gets a rule under which the node shows nothing, or waits.

## A lost slot

A restart after a disaster can keep an update and lose an earlier one of another slot ([the bug](bugs/restart-hides-known-loss.md)). Scans listed that slot under `lost`, but showed its older value, so a program that ignored the list saw a state that had never existed.

| Option | Outcome |
|---|---|
| Void the slot in the restart's view | One liar's salvage could erase every value |
| Hide it in the clients | Programs that speak HTTP would still see it |
| **Hide it in the server, unless a scan asks** | **Chosen.** Scans, watches, the page and the archive all take their rows from one place |

- **Proofs.** The certificate covers the hidden value, so a proof must carry it. It goes in `proof.claims`, which already had what was signed for a slot and is not its value. A digest would have done for `verify`, but a saved scan can also serve as a salvage.
- **Changes since a view.** A restart's view has the same id as the one that a client may hold, and the slot keeps its seq and digest. So a lost slot is listed in every answer, as an equivocated one is. Otherwise a client would keep the value that it had.

## A voter with nowhere lasting to write

With only `data/` writable, nothing told an old `data/` that its roster had ended ([the bug](bugs/locked-folder-forgets-roster.md)). Now a voter votes under a later roster only once a lasting note names it (H15).

| Question | Options | Chosen |
|---|---|---|
| How it waits | Block the disk thread, which the watchdog would take for a hung disk. Stop the process, which ends its clients' scans. Or keep the news of synced writes from the core | The last. The core already copes with a disk that is late by any amount |
| Which `/var/tmp` lasts | None, which strands hosts whose folder and key are root's. Any on a disk, which trusts `PrivateTmp`, a container's layer and the 30-day cleaner. Or one that has the file which our tmpfiles rule makes | The last. That file shows in one step that this is the host's `/var/tmp`, and that the cleaner spares the notes |
| How a change avoids a stall | Such voters back no bid, which leaves the fleet wary, and restarted nodes unready, until the operator acts. Or they say so in the survey that precedes a change | The survey. Its message cannot change, so a further one goes ahead of it, which 0.4.1 skips |
| Which file counts | Any that lists the change, or only one that says it may be in force | The second, since only that puts an old log in doubt (H6). So this refusal leaves the operator's file marked as submitted |

The rule goes by outcome, so it also covers a writable folder on a full disk. It closes one more gap: a voter used to vote while another thread was still saving the file. That costs each change one synced write before its first vote.

We expected that a waiting voter would answer no poll either. It does answer, with its last synced vote, so scans can go on while updates stop. That is harmless, since only certificates of the new roster make the old one's views stale.

If the further message [was lost](bugs/confined-voters-word-is-lost.md), or the node that takes the change runs 0.4.1, a change can still go ahead that needs such voters. Updates then stop until the file is copied, and each of those voters says so.

## A guest that can save no mark

Such a guest first asked a quorum for their proofs at each start, and gave up once it had tried every voter ([the bug](bugs/guest-takes-mark-back.md)). Next it served only once a quorum had answered, and showed an unsaved mark only if a quorum held it. Two quorums share a correct voter, so no mark goes from held to lacked.
A model tester broke that by making the folder writable again. The guest then asked nobody, and a lying gateway withheld the mark. A run that saves nothing leaves no trace, so no rule for the next start can single it out.

| Option | Outcome |
|---|---|
| Every guest asks a quorum at its first start | 81 handshakes for each of 100,000 homes among 121 voters, and none serves where most voters are behind NAT |
| Certify marks in the view, or have each answer to a poll name them | Either would also cover a lost folder. Not built: light sites' proofs would have to reach every voter, within a budget, for a mark on which no value or grant rests |
| Refuse scans of a slot whose proof cannot be saved | Any hostile home could stop every such guest's scans |
| Show only a mark that is saved, as a voter does, and warn of the rest | Built in 64be23ce, with 300 lines fewer, and taken out again |
| **Ask a quorum at each start with no disk, and keep trying to save what it holds** | **Chosen** (G8) |

Showing only saved marks looked stricter, since no mark was ever taken back. But it kept that promise by never making it: with every gateway correct, such a guest showed a known liar's slot unmarked, and added it into totals.
Asking a quorum shows every mark that the other rule shows, and more. What is left is a disk that is mended while the guest is off, together with a lying gateway. That guest then knows what a new one knows.

**Cost.** Such a guest makes a connection to each of a quorum at every start, and never serves where the public sites are no quorum.
