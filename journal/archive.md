# The archive

## The problem

A regulator asks what the whole fleet looked like when a site sold, and finance asks what each pool sold yesterday. A model tester could answer neither with release 0.4.1.
Saving `scan --proof` five times a second took 102 GB a day, and caught the sale's round in 17 of 30 tries. Adding up `limit - free` gave 111,200 for a day that had sold 9,888, since a dropped period counts in full.

## Where the views come from

| Option | Why not, or why |
|---|---|
| Scan with proofs | It misses rounds, and each scan costs the fleet a poll |
| Add `proof=true` to the watch | A proof lists every site's claims, so each view would repeat up to 5 MB. The archive would also have to know what each kind of cell means |
| A mode of the node, with no HTTP | A full disk or a slow query would then hurt a node. It could not run on another machine |
| **A watch that sends changed cells** (`cells=true`) | A cell is a number, a seq and a body. The reader rebuilds the view, and the certificate's hash says whether that is right |

Answers are made by the node's own encoder, so a change to proofs or marks reaches the archive with no second edit.

## Times and gaps

`verify` refuses any key that nobody signed, so a view's time is a header and not a field. Times rise strictly, which lets a time name a view, although a round can have several.

To a watch, a node that is cut off looks like a quiet fleet for 10 s. So after 750 ms with no view the archive scans one slot, and compares the id. A span with neither for 3 s is a gap.
It keeps the last view of each second of the clock, and not the first, so that a question about a whole second gets the newest view that was seen by then.

Age leaves gaps out. Otherwise one boot with a clock in 2099 would delete the whole history.

## The ledger

A give-back overwrites a claim's amount, so what was claimed shows only in an earlier view. If the node skipped all of those, nothing can bring it back, and the row says `partial`. A claim that kept its first amount would end that.
