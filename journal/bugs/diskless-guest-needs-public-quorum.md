# A guest with no writable disk never serves where the public sites are no quorum

**Found by** the model that made [such a guest fail closed](../failing-closed.md#a-guest-that-can-save-no-mark), as a cost of that change. 0.4.1 served there.

**How it showed.** With two of four voters behind NAT, a light site on a read-only folder answered no scan.

**Cause.** It can save no mark, so at each start it must ask a quorum of the voters directly (G8). It cannot dial those behind NAT.

**Fix.** The voters now [tell their marks in a poll](guest-takes-mark-back.md#one-poll-for-the-marks), which reaches those behind NAT. Voters of 0.5.0 must still be dialled.

**Test.** `diskless_guest_needs_a_public_quorum` and `hidden_voters_tell_of_a_mark`.
