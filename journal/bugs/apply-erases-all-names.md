# One bad cell made `apply` erase every name

**Found by** a model tester, on real processes.

**How it showed.** A list in Windows-1252 had a name with an umlaut. `apply` put a roster with no names in force.

**Cause.** One cell that does not fit drops its column, and a missing column erases its label.

**Fix.** The list is refused, with the line, if that column holds the names or a label that any voter has.

**Test.** `apply_refuses_a_bad_cell_a_stale_key_file_and_an_old_roster`.

**Cost.** `init` too refuses a name that does not fit, where it used to drop them all.
