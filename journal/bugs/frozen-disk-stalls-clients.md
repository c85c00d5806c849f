# A frozen state folder stopped the clients

**Found by** a model tester.

**How it showed.** While the file system with the floors was frozen for 8 s, Python's event loop stood still, a scan outlasted its timeout, and the MQTT bridge and `update --lines` wrote nothing.

**Cause.** Both clients wrote their floors inside each call.

**Fix.** A thread writes them. A call waits for it up to 200 ms, and not at all behind a write that has already taken so long. Closing a client waits for the last write. In the same steps, the longest stall is now 0.4 s.

Not waiting at all would be quicker, but a program that is killed just after an answer would then lose that floor on a sound disk too.

**Tests.** `test_calls_go_on_while_the_disk_hangs_and_closing_saves_their_floors`, `saves_return_while_a_write_hangs_and_one_more_write_covers_them`.

**Cost.** Each write wakes another thread. Python's median update at one local node took 8.5 ms before and after on a busy machine. On one with over two runnable threads a core, it went from 8.7-12.7 ms to 12.3-14.7. Those were runs in turn, of 600 updates each. Rust was not timed.
