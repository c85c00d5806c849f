# A long error filled an archive's memory

**Found by** a model tester, in three runs of three. Release 0.5.0 has it too.

**How it showed.** A lying node answered the watch with status 500 and 1.2 GB, and the archive went from 26 to 1,171 MiB.

**Cause.** The Rust client read a refusal whole, and so did the Python client. The archive's scan of one slot had no cap either.

**Fix.** Both clients stop a refusal at 1 MiB, and report an answer that is not a node's. The archive stops its scan at 3 MiB, with `Client::with_answer_bytes_max`.

**Tests.** `it_takes_little_of_a_long_error`, `it_takes_little_of_a_long_scan` and `test_a_long_error_is_not_read_to_its_end`.

**Cost.** None for a true node. Other successful answers still have no cap, since a client does not know how large a view may be.
