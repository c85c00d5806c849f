# A roster that a liar signed itself filled its archive's memory

**Found by** a model tester, in three runs of three. Release 0.5.0 has it too.

**How it showed.** A lying node sent a history that named an operator's key of its own. One of 12 MB took the archive to 1.1 GB, and one of 66 MB to 5.7 GB.

**Cause.** Edits stay encoded until their signature has been checked, and here the liar chose the key. The archive compared the roster with its own only after building it. An edit of 3 bytes takes 264 in memory.

**Fix.** `Store::build_roster` first compares the history's first roster and operator with the archive's own. And another party's edits are refused, still encoded, once they pass the length of the longest change. That check is in the decoder and not in `Edition::apply`, so it cannot refuse what a node has stored.

**Tests.** `a_history_with_another_beginning_is_refused_before_any_edit_is_applied` and `another_partys_edits_are_no_longer_than_the_longest_change`.

**Cost.** The first roster is encoded twice for each connection.

## What is left

- An archive with no view yet has nothing to compare with, and believes the first roster. By reading, a liar can split its 64 MiB into changes of 1 MiB, which take as much memory as one long change did. No budget tells them from a true history, which may be dense too. `known_issue_a_dense_history_fills_a_new_archive` shows the ratio on a short one.
- A roster's file is not covered. Its edits are text, and are parsed before any signature is checked. The tester saw `verify` take 355 MiB for a roster with 4 MB of zeros.
