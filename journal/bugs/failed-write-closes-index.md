# After a few seconds of disk errors, the archive recorded nothing until it was restarted

**Found by** a model tester.

**How it showed.** It answered 503, with no metrics, while `/healthz` said 200.

**Cause.** The index was opened again only after a failed write. If that failed too, each new writer failed at its first read, and never came to write.

**Fix.** Each new writer first makes sure that the index is open and usable. `/healthz` fails while there is no writer, and the metrics need no index. On a full disk the archive starts, and waits for room.

**Test.** `it_says_that_its_index_has_failed_and_records_again_once_the_disk_works`.

**Cost.** None.
