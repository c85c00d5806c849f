# `upgrade stage` passed settings with which the node then refused to start

**Found by** a model tester, as a lead.

**How it showed.** With a public `api.listen` and no token, or a token file that was gone, the site was staged, and its node exited at the switch.

**Cause.** `node --check-settings` only parsed `node.toml`.

**Fix.** It runs the check of the address, the tokens and the certificate that a start runs.

**Test.** The refusals of `stage` in `tests/cluster/upgrades.rs`.

**Cost.** A site whose service completes its settings by `STILLFRAME_SET` must set that for `stage` too.
