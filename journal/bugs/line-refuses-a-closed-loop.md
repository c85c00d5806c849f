# 200 clients that read promptly had scans refused

**Found by** a model tester, in a change since 0.5.0. When we repeated it, 200 local HTTP/1.1 clients each scanned 1.2 MB again as soon as the last scan had ended. In 10 s, 9,497 scans succeeded and 17,541 were refused.

**Cause.** One address's line sent the newest scan first, and kept only 32 once it had not been empty for a while. A client that has just been served has the newest scan, so the others starved, though all could be served in a fraction of a second.

**Fix.** In that line, scans that have waited under half a second go oldest first, and up to 512 of them keep their places. 12,522 then succeeded, and none was refused. Each figure is one run.

**Cost.** In a true overload, a refusal comes up to half a second later, so callers have more connections open. A crowd that takes longer than that to serve once still gets refusals.

**Test.** `outflow::tests::a_crowd_whose_clients_each_wait_for_one_scan_has_none_refused`.
