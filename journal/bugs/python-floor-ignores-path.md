# Python's floors ignored a URL's path

**Found by** a model tester. Behind one proxy, a site's huge round shut clients out of another site.

**Cause.** A floor's folder was named by the host and the port.

**Fix.** The name has the path too. The Rust client, which refused a path, now treats it alike.

**Tests.** `test_a_later_program_knows_the_round_of_its_own_path`.

**Cost.** A client whose URL has a path begins with a new folder of floors.
