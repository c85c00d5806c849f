# The example took a dead battery behind a bridge for live

**Found by** a model tester.

**How it showed.** A battery died with its broker, and the MQTT bridge ran on. `Fleet.state` said `live` in 37 of 100 scans.

**Cause.** `examples/fleet.py` compared whole values, and a bridge's outer time changes every 5 s.

**Fix.** In a bridge's value, only a topic with a new time counts as a change. A retained message of unknown age does not, nor does a topic's removal.

**Test.** `test_a_bridges_site_is_live_only_after_a_new_message`.

**Cost.** The example tries to decode each value that has changed. That was not timed.

**That was incomplete,** as another model tester found. A message that had waited 22 s for its node made the site live. It must now be within 2 s of the value's own time.
