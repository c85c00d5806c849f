# A restarted voter among 100,000 homes spent its time on finding its next batch

**Found by** a profile on [the fleet](../limits-on-600-sites.md). After all voters restarted, no update was saved in 70 s. In three voters of four, `Rebuild::next` took 22 to 48% of the processor time, under the core's lock.

**Cause.** Each turn asks which batch is wanted. The search looked every entry of a batch up in a map of 100,000 seqs, and a batch begins with those of the 600 sites, which later batches have replaced.

**Fix.** Each batch lists once which of its entries the snapshot needs. The search gives the same answers.

**Test.** None of its own, since only the time has changed. The kernel's tests of restarts cover the answers.

**Cost.** Up to 16 bytes for each slot while a voter rebuilds, and the map is freed at once.
