# A refused `roster version` stopped the fleet later

**Found by** a model tester, on real processes.

**How it showed.** The switch stayed in the file, two sites went back to the old release, and the `submit` of a setting put it in force. Three of four nodes stopped.

**Cause.** The voters were asked only when the change was signed.

**Fix.** Every command asks them before each step that switches the version, even one that a later step switches back. A 409 from a node that is behind counts as a refusal, so a restart leaves the change out.

**Test.** `no_version_is_signed_or_taken_that_the_voters_do_not_speak`.

**Cost.** Only `roster version` itself can leave over a tenth of f behind.

**The rest.** A second model tester found that `roster version` asked the voters of the file's last roster, and not those of the pending switch. The test is `a_pending_switch_is_put_to_the_voters_of_its_own_roster`.
