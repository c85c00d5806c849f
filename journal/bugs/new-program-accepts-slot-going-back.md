# A new program accepted a slot that had gone back

**Found by** a model tester.

**How it showed.** Once a restored fleet had made up its lost rounds, `stillframe scan` showed a saved value as empty again.

**Cause.** Only rounds were saved for later programs, and `--json` checked no seqs at all.

**Fix.** Both clients save each slot's highest seq, in one file beside an address's floors. `--json` holds the end of its output back until the seqs are checked.

**Test.** `new_program_accepts_slot_going_back`, `test_a_later_program_knows_the_seqs_until_the_floors_are_deleted`, `test_the_commands_share_the_seqs`.

**Cost.** An answer with a new seq rewrites a file of 8 bytes a slot, with no sync. `--json` now decodes what it prints. Neither was timed.

**Left.** A client whose state folder is new, restored or unwritable has nothing to compare with.
