# Of two changes signed at once, one was lost

**Found by** a model tester. Two `roster retire` commands ran together. Both succeeded, and so did `submit`, but one site stayed a member.

**Cause.** Nothing kept a second command out between reading the roster file, checking the key's notes and replacing the file.

**Fix.** A signing command holds a lock on the operator's key from before it reads the roster. The key is locked, and not the roster, since that file is replaced and may have copies.

**Test.** `changes_that_are_signed_at_once_all_reach_the_file`.

**Cost.** The key must be on a file system that has `flock`.

**A second case.** `submit` came to write the file too, and does not know a key that is kept elsewhere. A model tester had it drop a change that was signed meanwhile. Each command now also locks the roster's folder
(`changes_that_are_signed_with_copies_of_the_key_all_reach_the_file`).
