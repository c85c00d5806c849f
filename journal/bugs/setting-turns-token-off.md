# Any `--set` turned the package's token off

**Found by** a model tester.

**How it showed.** With one more setting on the service's command line, an update with no token got 200. A second `STILLFRAME_SET` line in the defaults file would do the same.

**Cause.** The token was one item in `STILLFRAME_SET`. Clap ignores a flag's variable once the flag is given, and systemd keeps only the last line of a name.

**Fix.** The variable and the flag both apply. The token also has a variable of its own, which counts when no setting names a token. The package's unit sets it too, since dpkg keeps a defaults file that was edited. It does not override `node.toml`, so a site that has removed the package's line to use its own token keeps that one.

**Test.** `no_further_setting_turns_the_packages_token_off`.

**Cost.** A site that had removed the line to run with no token must now set `STILLFRAME_DEFAULT_TOKEN_FILE` to nothing.
