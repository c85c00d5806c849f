# A stranger could keep a node from hearing a visitor's news

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** A true proof of a later roster was dropped if a stranger's false one had come just before.

**Cause.** All visitors share one check of a proof in 20 ms, and anything that claimed to be news used it.

**Fix.** A proof gets that check only if the operator has signed its first new change, which no stranger is shown. A retired member that holds such a change can still compete for it.

**Test.** `a_strangers_false_proof_does_not_take_a_visitors_turn` fails without the fix.

**Cost.** One check of a signature for each such visit, beside its handshake.
