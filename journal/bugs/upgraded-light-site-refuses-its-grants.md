# An upgraded light site refused to repeat the grants of 0.4.1

**Found by** the test of disk format 5's fixture, after light sites [stopped granting](second-copy-erases-grant.md) under wire version 8. The repeat of a stored grant got 409 `old_wire_version`.

**Cause.** The refusal covered every claim with no mark, and that release answered before it marked.

**Fix.** A claim that an earlier process left can be settled, as in 0.5.0. No new claim is listed under that version, so every copy that starts later has it too.

**Test.** `any_quorum_since_format_5_has_every_claim_and_serves_its_guests`, which failed before.

**Cost.** A copy that began before that claim was certified can erase it, as in 0.5.0.
