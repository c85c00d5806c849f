# Behind a default nginx the commands gave the wrong advice and the wrong status

**Found by** a model tester. Every command blamed the node or the URL, and `update` exited 3 although no request had left nginx.

**Cause.** The Rust client speaks only HTTP/2, and sent the update before it had heard from the other side.

**Fix.** An update now leaves only after the node has issued its [ticket](late-update-undoes-newer.md), so it exits 1. The message says that a proxy must speak HTTP/2.

**Test.** `a_proxy_without_http2_is_named_and_gets_no_update`.

**Cost.** None. The commands still do not work over HTTP/1.1.
