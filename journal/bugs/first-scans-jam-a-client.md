# A new client whose scans overlapped never got a view

**Found by** a model tester, in [the sharing of scans](../late-scans.md). A Python client on 5 Mbit/s scanned 1.2 MB five times a second. A lone scan takes 2 s, yet none of 300 ended. The Rust client failed 23, and then recovered by the node's line.

One restart of its node jammed a running client in the same way.

**Cause.** A client shared scans only once one had *succeeded* with a large view. Until then 25 whole views shared the link, so none succeeded. And a call that had waited for 1 s was sent beside the two that were out. After a restart each needs the whole view, so four or five shared the link.

**A first try** counted every view as large until a small one had come. That cured the new client, and not the restart.

**Fix.** Both clients have one scan out until one has succeeded, and again after a failure. No call is sent beside an equally patient one whose answer is arriving.

**Tests.** `scans_are_few_until_a_small_view_has_come_and_after_a_failure` and `scans_end_again_once_the_node_has_forgotten_what_the_client_holds`, in both clients.

**Cost.** A client's first scans that overlap, and the first after a failure, wait for the one that is out.
