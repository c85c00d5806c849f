# The steps for a new key left out the token and TLS files

A model tester followed "Replace a key" in docs/roster.md at a site with tokens and TLS. The new node exited.

**Cause.** The steps copied `node.toml`, but not the files that it names.

**Fix.** They copy those too.

**Test.** None in the project: the step is prose. The tester's procedure, which follows the page, was run again.
