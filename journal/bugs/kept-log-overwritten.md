# A second `begin` overwrote the only copy of the old log

A model tester found it.

**How it showed.** After two restarts were begun, `log.before-restart` held the first restart's record. The log from before the disaster, which was newer than
either view, was gone.

**Cause.** A kept log always had one name. So did `log.damaged`. `begin` also opened the log as a node does, so it set a damaged one aside even when it then
said that nothing was changed.

**Fix.** A kept log takes the first free name of `NAME`, `NAME.2` and so on, and a copy gets that name only once it is whole. A log that is kept already is not
copied again, so a node that restarts over and over does not fill its disk. `begin` reads the log without changing it, and acts only once its checks have passed.

**Tests.** `each_begin_keeps_the_log_that_it_replaces` and `a_refused_begin_leaves_a_damaged_log_where_it_is` in `tests/cluster/files.rs`, and
`a_kept_log_is_never_replaced_or_kept_twice` in the store's tests.

**Cost.** Kept logs take room until the operator deletes them.
