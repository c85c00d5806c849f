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
