# The bridge took one connection's packets for the next's

**Found by** a model tester.

**How it showed.** A last message was withheld and then dated as fresh, retained news was ignored, or the command exited.

**Cause.** The library's event loop keeps the packets that came with the end of a connection, and gives them out during the next.

**Fix.** The bridge reads the socket itself. All state of a connection is one value, which each new one replaces.

**Test.** `test_the_last_message_of_a_connection_is_saved_in_the_outage`.

**Cost.** A bridge that was paused for over 10 s drops what waits in its socket, since it cannot date that.
