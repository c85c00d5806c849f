# A repeated `submit` blames the token (open)

**Found by** a model tester.

**How it shows.** The operator's key is replaced, and `roster submit` is repeated with the old key and a token that can only read. It says "this token can only read", and not that the change is in force.

**Cause.** When the node refuses the old key's pass, `src/commands/roster/pass.rs` falls back on the token. It explains the refusal only if there is no token that works.

**Fix.** None has been tried. The same explanation could be given when the token proves too weak.

**Test.** `repeated_submit_blames_the_token` is expected to fail.
