# A watch at a node that is cut off looks quiet

**Found by** a model tester.

**How it showed.** By reading, and then on real nodes. The watch sent only heartbeats while another site's update was acknowledged.

**Cause.** A heartbeat says only that the node runs. The manual says so, and a pushed view can always be overtaken on its way.

**Fix.** None: this is open. With the commit "Try to end a quiet watch when its node has no quorum", each heartbeat needed a scan, and the test passed. But no watch reconnects, so after a cut of 14 s `stillframe watch` had exited, where it now shows the next value. Programs that follow the manual of 0.4.0 would end at every outage. It was reverted.

**Test.** `cut_off_watch_looks_quiet` is expected to fail.

**Cost.** None.
