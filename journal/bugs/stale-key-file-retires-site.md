# A stale key file made `apply` retire a listed site

**Found by** a model tester, on real processes.

**How it showed.** A site took a closed site's address, whose key file was still in the folder. `apply --retire` retired the listed site, and gave its name to the closed one.

**Cause.** A row was matched by its key file, whatever its name said.

**Fix.** `apply` refuses a row whose key is one voter's and whose name is that of another, which no row matches.

**Test.** `apply_refuses_a_bad_cell_a_stale_key_file_and_an_old_roster`.

**Cost.** None. A list with no names cannot show the difference.
