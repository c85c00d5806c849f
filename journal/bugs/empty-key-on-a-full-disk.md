# A full disk left an empty key file

A model tester ran `roster operator --new-key new.key` on a full disk. It left an empty `new.key`, which blocked the retry, and which an operator might then move over the real key.

**Cause.** `text::create` made the file under its final name and then wrote it. The first `roster.toml` and `operator.key` had the same fault, and so had the recordings and reports of `bench` and `check`.
`init` and `keygen` already worked aside.

**Fix.** Each is written and synced under a temporary name, and then renamed. A key never replaces a file. A `roster.checked` that cannot be written is removed.

**Tests.** `a_command_that_cannot_write_leaves_no_file_and_can_be_repeated`, `a_write_that_fails_leaves_the_old_file_and_no_other`.

**Cost.** A command that is killed may leave a hidden temporary file, with the mode that the real one would have had.

**A wrong first try.** Renaming over every existing report hid it from a caller that had made the file and held it open, as the tests of `bench` do. An empty file is now filled in place, and emptied again on failure.
