# A repeated `submit` blames the token

**Found by** a model tester.

**How it showed.** The operator's key is replaced, and `roster submit` is repeated with the old key and a token that can only read. It says "this token can only read", and not that the change is in force.

**Cause.** When the node refuses the old key's pass, `src/commands/roster/pass.rs` falls back on the token. It explains the refusal only if there is no token that works.

**Fix.** It gives the same explanation if the token cannot write, which an empty change shows.

**Test.** `repeated_submit_blames_the_token` holds.

**Cost.** One more request, where the key is refused.
