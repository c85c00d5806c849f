# `upgrade stage` refused a site whose token came from its unit

**Found by** a model tester, in the fix that gave the tarball's service a token. At a site that serves other machines, `stage` said that the node lacked a token, while the service ran.

**Cause.** The unit reads `token.env`, and the script's check of the settings did not.

**Fix.** The script passes on that file's settings, and runs nothing in it.

**Test.** `staging_counts_the_token_that_the_unit_gives`. It cost nothing.
