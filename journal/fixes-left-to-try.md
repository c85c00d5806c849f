# Lost data and wrong answers: what no fix can cure, and what is left to try

Several entries in [bugs/](bugs/README.md) argue that no fix can work. A model tester who wrote none of them read each argument. It built nothing.

## Arguments that it found sound

- No restart can bring back an update that no disk holds.
- [Some words of an operator cannot be checked](bugs/words-that-nothing-can-check.md), nor [a thief's give-back](bugs/claims-rest-on-words.md).
- [A proof of 0.2.0 names no roster](bugs/votes-bind-only-a-number.md), and [a repeat's receipt of 0.4.0 can look like a liar's](bugs/self-granted-receipt.md).
- What is left of [restart-passes-over-a-site](bugs/restart-passes-over-a-site.md) and of [late-update-undoes-standbys](bugs/late-update-undoes-standbys.md).
- [A disk image cannot be told from the disk](bugs/earlier-roster-serves.md).

## Fixes that have not been built

| Bug | A fix to try | Its cost |
|---|---|---|
| [Two copies of a light site](bugs/second-copy-erases-grant.md) | Mark a takeover in a third cell. That holds in an abstract model | A new hash of views, wire version and disk format |
| [An effect without its cause](bugs/restart-hides-known-loss.md) | Store each fragment's digests, so that a void could be checked. Without them, one liar's salvage could void every slot | A disk format, and a void erases the earlier value |
| [No alert after an ended roster](bugs/ended-roster-rejoins-in-silence.md) | Save each hand-over's view on disk | A disk format |
| [A false floor](bugs/false-floor.md) | A client that holds the roster, and checks certificates itself | Every client needs the roster |
| [A clock that stands still hides a broker's crash](bugs/mqtt-clock-hides-crash.md) | Save the broker's start at each connection | |
| [A needless doubt of the bridge](bugs/mqtt-needless-doubt.md) | Trace it first | |

Checks for [placeholders](bugs/totals-row-becomes-members.md), [too early a `--free-from`](bugs/slip-frees-sold-periods.md) and [an opening's late entry](bugs/opening-undoes-late-entry.md) have been built since, and leave less of each. The fixes for [a liar's old rating](bugs/claims-rest-on-words.md#binding-a-liars-list) and [a late bare update](bugs/late-update-undoes-newer.md#an-update-with-no-ticket) were tried, and failed.

## Fixes that have been built

| Bug | The fix | Result |
|---|---|---|
| [A fed member skips the wait](bugs/ended-roster-rejoins-in-silence.md) | Wait after any change that leaves room for it | Fixed |
| [No alert after an ended roster](bugs/ended-roster-rejoins-in-silence.md) | Compare with the hand-over | Kept. A narrower case is open |
| [A machine rolled back with its memory](bugs/first-log-believed-twice.md) | Look for its own forgotten vote | Kept. Open if it is shown none |
| [A hot backup restored in place](bugs/restore-keeps-anchor.md), [a folder that takes no note](bugs/locked-folder-forgets-roster.md), and [a guest's mark](bugs/guest-takes-mark-back.md) | Notes in `/dev/shm` | Kept. Open after a reboot |
| That folder, [folders of 0.3.0, and exFAT](bugs/earlier-roster-serves.md) | Always count them as copies | Failed: intact fleets stay down |
| [A disk that spoils much around a write](bugs/write-covers-synced-bytes.md) | A second file | Failed: one erase block held both |
| [An effect without its cause](bugs/restart-hides-known-loss.md) | Store earlier values whole with a short one | Failed: it wears out the disks |
| [A site that `begin` refused](bugs/restart-passes-over-a-site.md) | It signs its value again | Failed: it revives what was given up |
| [A pause that no clock counts](bugs/forgotten-vote.md) | Poll before each acknowledgment | Failed: thin voters time out |
| [A liar's own entries](bugs/liars-own-entries.md) | Check every signature, and count certified entries | Failed: scan p99 is four times as long, and correct sites are refused |
| [An effect without its cause](bugs/restart-hides-known-loss.md) | Scans list the slot under `lost` | Kept. A program that ignores the list still sees the mix |
| [No alert after an ended roster](bugs/ended-roster-rejoins-in-silence.md) | Keep each hand-over's view in memory | Kept. Open if no voter that is asked has run since the change |
| [A light spare's slot that never had a value](bugs/late-update-undoes-standbys.md) | Wait there too | Fixed |
| [Two copies of a light site](bugs/second-copy-erases-grant.md) | Gateways show each the other's entry | Kept. Open if they lie or miss the view |
| [A watch at a node that is cut off](bugs/cut-off-watch-looks-quiet.md) | End it, and connect again | Kept. Open for clients that do not say that they connect again |
| [A guest's mark](bugs/guest-takes-mark-back.md) | Ask a quorum at each start | Kept, for guests whose folder takes no file |
| [A false floor](bugs/false-floor.md) | The node checks a certificate | Failed: a liar sends none, as 0.4.0 does |
| [An opening's late entry](bugs/opening-undoes-late-entry.md#the-sweep) | Voters refuse a value below the take, and object in a poll if they have renewed one | Fixed under one roster of wire version 9 |
| [A guest's mark](bugs/guest-takes-mark-back.md#one-poll-for-the-marks) | One poll at each start, whose tags cover the marks | Fixed for every proof that a quorum holds |
| [A full list's ids](bugs/full-list-forgets-ids.md) | A file of them | Fixed while the folder lasts |
| [A false floor](bugs/false-floor.md) | A new key gives the floors a new name | Failed: clients then miss a set-back too |
| [A pause that no clock counts](bugs/forgotten-vote.md#a-pause-that-no-clock-counts) | A restarted voter waits for every other's word | Failed: it is never ready while one is down |
