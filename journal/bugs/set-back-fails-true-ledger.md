# `verify` rejected a true ledger that spans a set-back

**Found by** a model tester.

**How it showed.** The fleet was restored from backups, which undid a whole give-back. The archive counted the bid once, and `verify` twice.

**Cause.** `verify` knew of a break between two views only from a restart of the roster. The archive also sees it in their cells, which the proofs have only in part.

**Fix.** `verify` takes the set-backs from the ledger's gaps, and each view's time from its file's name. The first attempt went by a fall in the site's count of turns. It passed the test, but wire version 8 has no such count, and a site can make up its lost turns before the archive sees it again.

**Test.** `set_back_fails_true_ledger`.

**Cost.** Such a ledger verifies only while its views keep the names that `--proofs` gave them.
