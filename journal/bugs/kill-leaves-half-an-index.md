# After a kill while it made its index, the archive did not start

**Found by** a model tester.

**How it showed.** 20 of 20 aimed kills left a file that had to be deleted by hand.

**Cause.** The database writes its magic number last.

**Fix.** A file that holds no database is set aside as `index.damaged`, and the index is made again. That also mends one that 0.5.0 has left, which making it under another name would not.

**Test.** `an_index_that_a_kill_has_left_half_made_is_made_again`.

**Cost.** None.
