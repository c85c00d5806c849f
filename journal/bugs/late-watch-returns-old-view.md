# A Rust watch that was read late returned an old view

**Found by** a model tester.

**How it showed.** By reading. Once 8 MiB of views waited, the next call returned one of those, however old.

**Cause.** The watch read its connection only while it was called.

**Fix.** A task reads all the while and keeps the newest view, as in Python.

**Test.** `a_watch_that_is_read_late_returns_no_view_from_full_buffers`.

**Cost.** An unread watch goes on using its link.
