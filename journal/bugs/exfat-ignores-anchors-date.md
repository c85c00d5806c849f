# On exFAT, a copy passed for its log if it was made within the same second

**Found by** a chance failure of `.ci/checks/copies`.

**How it showed.** A node stopped just after its first write. Its files were copied back with `cp -r`, and it served as if they were intact.

**Cause.** exFAT through FUSE ignores a request to set only the time of change. So the anchor kept the present second as its date, and the copy got the same.

**Fix.** The anchor's time of access is set too.

**Test.** The exFAT case of `.ci/checks/copies`, which failed without the fix whenever both fell in one second.

**Cost.** None.
