# The store's tests met their own locks

**Found by** a plain `cargo test -p stillframe-store`, which failed by chance where nextest passed.

**How it showed.** A test closed its log and opened it again, and was told that another process was using the folder.

**Cause.** The lock ended only when its last handle was closed. Another test's thread had just forked a shell, which holds a copy of every handle until it runs its program. Under nextest each test has its own process.

**Fix.** The lock is released before its handle is closed.

**Cost.** None.

**Test.** `a_lock_ends_although_a_copy_of_its_handle_is_open`.
