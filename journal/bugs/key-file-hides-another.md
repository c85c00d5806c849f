# An old key file hid a new one

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** With an old `HOST-PORT.key` beside a new `HOST.key`, `apply` found nothing to sign, and the old key stayed in force.

**Cause.** A host with one node may use either name, and only the longer was read.

**Fix.** The commands refuse if the two hold different keys.

**Test.** `one_key_file_of_a_site_does_not_hide_another`.

**Cost.** The operator must remove the old file.
