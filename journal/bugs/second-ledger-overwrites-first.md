# A second `--proofs` overwrote the first ledger

**Found by** a model tester.

**How it showed.** Both commands succeeded, and `verify` passed the folder with one ledger.

**Cause.** All ledgers had one name, and views of one time had one name whatever their slots.

**Fix.** No file is overwritten. Another ledger gets a folder inside the first, and `verify` checks each against its own views, since later ones may show a later give-back.

**Test.** `a_second_ledger_in_one_folder_leaves_the_first_as_it_was`.

**Cost.** None.
