# A watch began below a scan that the same node had answered

**Found by** a model tester, with no fault, on nodes whose threads shared one processor.

**Cause.** The read thread has a new snapshot at once, while watches have it only when the driver ends its turn. An acknowledgment also left just before its view reached them.

**Fix.** A watch notes the highest view that a scan has returned, and sends none below that. An acknowledgment's view goes to the watches first.

**Test.** `a_watch_begins_no_lower_than_an_earlier_scan_or_acknowledgment`.

**Cost.** A first view may wait for the driver's turn to end.

**Dropped.** Holding each scan until the watches have its view would put scans behind the driver.
