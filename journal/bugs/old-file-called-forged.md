# A genuine old roster file was called forged

**Found by** a model tester, on real processes.

**How it showed.** After the operator's key was replaced, `submit` of a file from before got 403 `is not signed by this cluster's operator key`, and not 409.

**Cause.** A change's signature was checked against the present key before its place in the history was.

**Fix.** A change that was made from another roster is refused for that, if any key that the cluster has had signed it, or if it is too far ahead for its key to be known.
Only the present key can still make the next roster.

**Test.** `a_change_of_another_roster_is_not_called_forged`.

**Cost.** A refused change may take one signature check for each key that the operator has had.
