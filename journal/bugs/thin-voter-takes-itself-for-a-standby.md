# A voter that had been away took its own entries for a standby's

**Found by** a model tester, in [the fix](late-update-undoes-standbys.md) that lets a disk tell of a standby under wire version 8. After a restart on its intact disk, a thin voter dropped a waiting update with 504, and blamed another process.

**Cause.** Any entry over a round past the disk's last vote counted as another folder's. But a voter that is away signs entries and does not vote.

**Fix.** A disk that was away tells nothing by itself. Such a voter needs a peer's word of its standby, as in 0.5.0.

**Test.** `thin_voter_takes_itself_for_a_standby`.

**Cost.** Under version 8, an update that waits at such a voter can again replace the value of a standby that no running peer has met.
