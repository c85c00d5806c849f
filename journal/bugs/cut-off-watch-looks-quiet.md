# A watch at a node that was cut off looked quiet

**Found by** a model tester.

**How it showed.** By reading, and then on real nodes. The watch sent only heartbeats while another site's update was acknowledged. A new watch there began with the stale view.

**Cause.** A heartbeat said only that the node runs.

**Fix.** A watch sends no view until a scan has ended. Each later heartbeat begins another scan, and the watch ends if neither that nor a view comes in time. Both clients report the end as an error, and connect again when they are read on. The command prints a warning and goes on.

**Failed attempt.** The commit "Try to end a quiet watch when its node has no quorum" only ended the watch, so the command exited at every outage.

**Tests.** `a_watch_fails_once_its_node_is_cut_off_and_goes_on_only_with_a_fresh_view`, `a_watch_at_a_node_that_is_cut_off_begins_with_no_old_view`, `test_a_watch_connects_again_after_an_error`, `cut_off_watch_looks_quiet`.

**Cost.** A scan for each watch, and another for each 5 quiet seconds. A program now gets an error in an outage, as it did when its node stopped: a library that connected again in silence would look just as quiet as before. It gets one too if a thin link holds views and scans up for 10 s, as 180 KB did on 64 kbit/s. A longer timeout puts that off. Python's watches are iterators, and no longer generators.

**A second model tester** found that the command printed nothing if it began in an outage, and it now says why. A Python watch also ended in silence after a cancelled read, as in 0.4.0, and now connects again (`test_a_watch_goes_on_after_a_read_that_timed_out`). The command and the libraries of 0.4.0 took the end for a node that had stopped, and exited. So a node now ends only a watch with the header `Stillframe-Reconnects`, which both clients send.

**The header was the wrong default.** Any other watch still just went quiet, and `curl` exited 0 at a clean end. A watch that began in an outage sent heartbeats for as long as that lasted, with the header too. So in 0.5.0 the header is gone, a watch's first scan has a limit too, and every end is an abort (`a_bare_watch_at_a_node_that_is_cut_off_is_aborted`, `a_watch_that_begins_at_a_node_that_is_cut_off_is_aborted`, `curl_fails_at_a_cut_off_watch`). A last line with an error was the other option, but `curl` would still exit 0, and a reader could take the line for a view. The cost is that the command of 0.4.1 exits at its second end in a row, 20 s into an outage.

**No fix is possible** for the seconds before the end, since any pushed view can be overtaken on its way.
