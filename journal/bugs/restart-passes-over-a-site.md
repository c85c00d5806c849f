# A site that `begin` had refused followed the restart, and dropped its update

**Found by** a model tester, on real processes.

**How it showed.** A site was off during the salvage, and only its disk had an acknowledged update. The others began and were started. `begin` refused at that site, and said to start its node. The node followed the fleet, and dropped the update in silence.

**Cause.** The advice and the manual's order of steps assumed that no quorum had begun.

**What changed.** The manual now has the sites with data begin first, which keeps the update. The refusal says to stop the others, and a node that follows a restart logs what that means.

**Left.** Once n−f sites serve the restart, the update is lost. They cannot wait for a site that may be gone for good. Keeping that site out would not help, since scans have shown the view without its update.
A second restart could bring the value back only by joining views of ended rosters, which would also revive what the operator gave up on purpose. That was not built.

**A failed attempt.** A site that followed a restart signed its own dropped value again. The test then held. But after `roster restart --empty`, scans showed a slot empty, and then with the value that had been given up, though no client had written. It was reverted.

**Test.** `restart_passes_over_a_sites_update`, which is expected to fail.

**Cost.** The operator must begin at the sites with data first.
