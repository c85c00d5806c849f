# After a restart, the bridge ignored the will of a device that had kept repeating itself

**Found by** a model tester.

**How it showed.** A device retained `online` four times a second. While the bridge restarted, `offline` was retained again. The slot kept `online`, with an error.

**Cause.** The diary said only that the newest message was unconfirmed, which barred every earlier payload, however long ago the broker had replaced it.

**Fix.** [The diary replays](../mqtt.md#one-memory-for-cuts-and-restarts) just what the last run knew.

**Test.** `the_rule_holds_in_any_history`, `a_will_is_followed_through_a_restart_although_the_device_had_kept_repeating_itself`.

**Cost.** The diary has a new format and name. No release had the old one. A message takes 24 bytes in it, and its survey 24 more.
