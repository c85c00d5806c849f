# `withdraw` succeeded, and the change came into force

**Found by** a model tester, on real processes with a cut link.

**How it showed.** A node took `retire 3` just as its outward link failed, so `submit` timed out. `withdraw` succeeded at another node. The link came back, and slot 3 was
retired for good 0.1 s later. The operator's file no longer had the change.

**Cause.** `withdraw` only scanned, and cut the file back. The bid stayed on one node's disk, which campaigns for it without end.

**Fix.** `withdraw` signs a rival with no edits, submits it, and checks with a scan's certificate that it is in force. Only one successor ever gets a hand-over (H1), so the
change is then ruled out by the rule that the fleet already has. If the change wins instead, `withdraw` fails and keeps the file. The blank change is the same at every
run, so a run that timed out is finished by the next.

**Tests.** `a_withdrawn_change_never_comes_into_force` and `a_rival_is_signed_only_once_the_first_change_is_withdrawn`.

**Cost.** `withdraw` needs the operator's key and the token that may write. It uses a roster number, and the fleet pauses as for any change.

**Found in the fix,** by a model tester. It wrote over a change that was signed while it waited, so it now holds the key's lock. It failed after it had taken effect if
the key's medium was read-only, so it now removes no note: one that follows a withdrawn roster does no harm. And the lock opened a key in a named pipe a second time,
which hung every signing command (`withdraw_only_reads_the_key_and_does_that_once`).

**Not done.** A new message by which a quorum forswears one change. That would be a second agreement beside H5, with its own records and proof.

**Tried again.** The first script no longer reaches its case, since `submit` now refuses the change that it used. A model tester raced `withdraw` against `submit` 84 times instead. It succeeded 78 times, and the change never came into force. In the other 6 the change won, and `withdraw` failed.
