# The token's fix stopped unattended upgrades

**Found by** a model tester.

**How it showed.** `apt-get install -y` exited 100 at a site that had edited `/etc/default/stillframe`.

**Cause.** [That fix](setting-turns-token-off.md) added a line to the file, so dpkg asked which version to keep.

**Fix.** The file is as it was released, and only the unit sets the variable.

**Test.** `the_packages_defaults_file_is_that_of_every_release`.

**Cost.** None.
