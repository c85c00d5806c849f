# A site that began a withdrawn restart never came back

**Found by** a model tester, on real processes.

**How it showed.** One site ran `begin`. The others turned out to be serving, so the operator ran `withdraw` and gave that site the file. It wrote the restart back
into `roster.toml`, and never answered.

**Cause.** A store that has entered a roster outranks the file, which may be old. Nothing in the file could say that the restart was off.

**Fix.** `withdraw` puts a rival in force, and the file carries its certificate. Such a file outranks a store under another roster of that number, unless the store has a
hand-over or a certificate that names its own (H9). The node keeps a copy of its log, and catches up as on an empty disk. That also frees a node that release 0.2.0 led
into a withdrawn roster: give it a member's current file.

**Test.** `a_site_that_began_a_withdrawn_restart_returns_with_the_right_file`.

**Cost.** None beyond that of the certificate in the file.
