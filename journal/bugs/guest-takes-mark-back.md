# A guest took a liar's mark back when it restarted

**Found by** a model tester.

**How it showed.** An observer that had shown a slot as `equivocated` showed it unmarked after a restart, if its first gateway withheld the proof.

**Cause.** Only voters saved their proofs.

**Fix.** A guest saves each proof in the file `evidence` of its folder before it shows the mark, with the voters' code. It checks that file at each start and under each new roster.
If the folder takes no file, the proof goes to `data/`, or to private folders in `/var/tmp` and `/dev/shm`. Voters and guests read all four, so a change of role loses no mark either.
If no disk takes it, the guest warns, shows the mark all the same, and tries again at the next mark or roster. Stopping, as a voter does, would let any liar stop it.

**Tests.** `a_guest_keeps_a_mark_that_no_gateway_shows_it_again`, and the four that follow it.

**Cost.** One synced write for each answer that brings a new proof.

## A guest that can write to no disk

It starts as a new one after a boot, and no certificate covers marks, so its gateway could withhold them.

**Fix.** A guest whose folder takes no file at its start asks a quorum of voters for their proofs, each on a link of its own. It shows no view until they have answered, or it has tried them all, since most may be behind NAT. The ask is an ordinary one, so no message changes.

**Test.** `gateway_withholds_mark`, in which the gateway tells the lie `forget`.

**Cost.** Among 600 voters such a guest makes 400 connections at each start, and would wait three minutes if nearly all voters dropped its packets. That is by arithmetic: only four were run. It is too much for every guest, so one with a writable folder does not ask.

**What was left.** If only a liar had shown the proof, no correct process or disk had it after the boot. A model tester also showed that a guest which reached only a liar for 10 s gave the other voters up, and showed no mark.
Both are [now fixed](../failing-closed.md#a-guest-that-can-save-no-mark): `guest_shows_a_mark_of_one_voter`, `guest_reaches_only_a_liar`.

## A folder that is mended

A model tester tried the fix at an observer, a light site and a follower, with each voter lying in turn. It held through reboots with no disk, and at the light site also with a full disk and after a change of the roster.
It did not hold if the folder took files again at the next start. The guest then asks no quorum, and has no proof saved, so a lying gateway shows it the slot unmarked: `guest_loses_a_mark_it_never_saved`.

A run that can write nothing leaves no trace, so this start looks like any other. Every cure costs more than a mark is worth:

| Cure | Cost |
|---|---|
| Every guest asks a quorum at every start | 400 connections each among 600 voters, and none serves where most voters are behind NAT |
| A guest that can save no proof shows no mark | It never warns of a liar, even when all its gateways are correct |
| Marks are certified in the view | A new cell and a budget against floods of proofs |

The second [was built, and lost](../failing-closed.md#a-guest-that-can-save-no-mark). A guest now saves the proof within a second if its disk is mended while it runs.

## A disk that syncs nothing

A model tester gave a guest a disk that takes writes and fails every sync. The guest had probed it with a plain write, took it for a good one, and asked no quorum. So each boot began with the slot unmarked, with no lying gateway.
The probe now saves as a proof is saved: `dying_disk_loses_a_mark`.

## A folder that is lost

A guest that has lost its folder, or has an old copy, cannot be told from a new one: `guest_loses_a_mark_with_its_folder`. Only the first or the third cure would help it.

## One poll for the marks

**Fix (G8).** The first cure, made cheap. For a nonce with a fixed prefix, a voter's tag covers the set of slots that it marks. So one poll through one gateway tells a guest that a quorum marks just what it does, and no gateway can forge that.
If the tags fit no set that it knows of, it asks that voter for its proofs and tries their set, and only then further voters. Every guest now does this after each start. It holds back only scans, and updates whose view a client has asked for.

| Option | Outcome |
|---|---|
| Every poll covers the marks | On paper. Each new proof would spoil the sums of all guests' polls, and a light site is sent only the marks of the slots that it scans |
| Certify a mark in the slot's take cell | On paper. It is a new kind of entry, and so a new wire version |
| Show only marks that a quorum holds, and save none | On paper. Each conviction would send every guest to canvass at once, and none could show a mark among voters of 0.5.0 |
| **One such poll after each start, with direct asks where it falls short** | **Chosen** |

**Tests.** `guest_loses_a_mark_it_never_saved` and `guest_loses_a_mark_with_its_folder` now hold. `hidden_voters_tell_of_a_mark` has a liar and two voters behind NAT, and fails on the earlier program both with no disk and with an empty folder.
A model tester found that a light site at round trips of 3.5 s never ended its canvass, since an ask had only the 10 s of a handshake. It now has 30: `very_far_light_site_never_scans`.

**Cost.** One more handshake and poll at each start, and a second handshake if there is a mark that the guest lacks. A light site with a disk pays that at its first scan, so homes that only write pay nothing. It was not run with a crowd of homes.
On loopback, with seven voters that restarted in turn, a guest's first scan went from 20 ms to 40 or 50 at the median. Over 190 starts with no file of proofs all showed the mark, in each of three fleets: with no voter of 0.5.0, with three, and with seven. No gateway lied in those.
Among 31 voters, of which seven withheld proofs and three were down, 40 new guests started at once. 33 first scans had the mark before, and 40 after. They took 0.4 s and 0.7 at the median, in one run each on a crowded machine.
Where the public voters are no quorum, a guest that starts waits while the voters' sets differ, so hostile homes that equivocate one after another can hold it up.

## What is left

A guest with a disk shows a proof that only its gateway has. If that never reaches a quorum and the folder is lost, nobody may have it. And a voter of 0.5.0 says nothing of marks in a poll, which such a guest takes for none, or it could not start in a roll.
