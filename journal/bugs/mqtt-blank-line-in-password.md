# A blank last line spoiled the broker's password

**Found by** a model tester.

**How it showed.** The login was refused if the file ended with a line of spaces.

**Cause.** Only line ends were trimmed.

**Fix.** The password ends with its last line that is not blank.

**Test.** `test_tls_and_a_password_are_checked`.

**Cost.** None.
