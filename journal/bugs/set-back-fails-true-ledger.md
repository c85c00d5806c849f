# `verify` rejected a true ledger that spans a set-back

**Found by** a model tester.

**How it showed.** The fleet was restored from backups, which undid a whole give-back. The archive counted the bid once, and `verify` twice.

**Cause.** `verify` knew of a break between two views only from a restart of the roster. The archive also sees it in their cells, which the proofs have only in part.

**Fix.** A site whose count of turns has fallen has been set back too.

**Test.** `set_back_fails_true_ledger`.

**Still open, by reading.** The count shows nothing under wire version 8, or if the site has made up its lost turns before the archive sees it again. `verify` then still rejects that ledger, whose row is marked.

**Cost.** None.
