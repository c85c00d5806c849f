# A stale key file made `apply` retire a listed site

**Found by** a model tester, on real processes.

**How it showed.** A site took a closed site's address, whose key file was still in the folder. `apply --retire` retired the listed site, and gave its name to the closed one.

**Cause.** A row was matched by its key file, whatever its name said.

**Fix.** `apply` refuses a row whose key is one voter's and whose name is that of another, which no row matches.

**Test.** `apply_refuses_a_bad_cell_a_stale_key_file_and_an_old_roster`.

**With no names.** There the list reads just like one that retires the moved site. So `apply` retires no running site while a silent one is tied to its row only by a key file.
`a_closed_sites_key_file_does_not_have_a_running_site_retired` tests that.

**Cost.** To retire a running site while another is down, such a list needs the other's key file removed. A row whose old site still answers, or that has no key file, is still that site's.
