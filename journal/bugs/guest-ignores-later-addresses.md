# A guest ignored the later addresses in its file

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** An observer was off while all four voters moved. It was given a file with the moves but no certificate of them, and never served.

**Cause.** A guest starts under the last roster that its file proves, and dialled only that roster's addresses. Voters try the later ones too.

**Fix.** While its file goes on past its roster, half of a guest's dials go to a voter of the file's last roster. It believes no gateway anyway.

**Test.** `a_guest_finds_the_voters_at_addresses_that_its_file_does_not_prove` fails without the fix.

**Cost.** Half of the dials may be in vain while a file has changes that are not in force.
