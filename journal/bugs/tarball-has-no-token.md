# The tarball's service had no token

**Found by** reading the manual, which listed it as a limit. Any program on such a machine could write the site's slot.

**Cause.** Only the package ran the script that makes the token, and only its unit turned that on.

**Fix.** The tarball's steps run the same script, and install the file that turns the token on. The unit reads that file if it is there, so a site that was installed earlier goes on as it was.

**Test.** `the_tarballs_steps_turn_on_the_token_that_they_make`. The steps were also run by hand in a mount namespace, with the unit's environment and no systemd: an update with no token got 401.

**Cost.** A new site's programs need the token.
