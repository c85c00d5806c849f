# A private column was read as the region or the port

**Found by** a model tester, on real processes.

**How it showed.** The text under `_zone` went into every site's roster, `_count` made extra members, and `apply` moved a site to its `_port`.

**Cause.** A heading was matched by its letters and digits alone, before the rule for private columns saw it.

**Fix.** A heading that begins with `_` names no column.

**Test.** `a_private_column_is_not_read_whatever_its_name`.

**Cost.** None.
