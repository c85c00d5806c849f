# The documented steps, or one file name, lost the operator's key for good

A model tester found both.

**How it showed.** The manual's steps ran `mv new.key operator.key` even after `submit` had failed, or after `roster operator` had refused. The key in force
was then gone. And `roster operator --new-key roster.new` succeeded and deleted its own new key, so the cluster went to a key that nobody held.

**Cause.** The `mv` was not behind `&&`, and `roster operator` made the key's file before its checks. Every replacement of a file deleted whatever was at
`NAME.new`, to use that name for its temporary file.

**Fix.** The `mv` depends on `submit`. The key is written only once every check has passed, just before the roster that names it. A temporary file gets a random
name that nothing has (`tempfile`). `init` had the same mistake: it wrote over a `nodes.csv`, even the host list that it had just read. It now refuses.

**Tests.** In `tests/cluster/files.rs`: `the_manuals_steps_keep_the_operator_key_when_submit_fails`, which runs the manual's own block,
`a_refused_change_makes_no_operator_key`, `a_new_operator_key_is_kept_whatever_its_name` and `init_keeps_a_host_list_that_has_the_name_of_its_table`.

**Cost.** A crash in the midst of a replacement leaves a small `.stillframe-*` file, which nothing removes.
