"""A topic in the bridge's slot never goes back to an earlier message.

Steps: a device says `idle`, retained, and then `fault`, not retained. The bridge is restarted.
Got: scans show `idle` again.
Control: both are retained.
"""

from harness.fleet import on_loopback, start
from harness.mqtt import Bridge, start_broker
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    start_broker()
    [site] = start(on_loopback(1))
    bridge = Bridge(site)
    bridge.pass_on("site/mode", "idle", retain=True)
    bridge.pass_on("site/mode", "fault", retain=CONTROL)
    bridge.process.kill()
    bridge = Bridge(site)
    bridge.pass_on("site/probe", "The new bridge has subscribed.", retain=True)
    has_changed = within(10, lambda: bridge.shown("site/mode") != "fault")
    return has_changed, f"after fault, scans show {bridge.shown('site/mode')}"
