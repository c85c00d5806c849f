"""A topic in the bridge's slot never goes back to an earlier message.

Steps: a device says `idle`, retained, and then `fault`, not retained. The bridge is restarted.
Got: scans show `idle` again.
Control: both are retained.
"""

from harness.fleet import on_loopback, start
from harness.mqtt import Bridge, publish, start_broker
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    start_broker()
    [site] = start(on_loopback(1))
    bridge = Bridge(site)
    bridge.pass_on("site/mode", "idle", retain=True)
    bridge.pass_on("site/mode", "fault", retain=CONTROL)
    bridge.process.kill()
    bridge = Bridge(site)
    publish("site/probe", "It comes live or as a retained copy.", retain=True)
    reach(lambda: bridge.shown("site/probe"), "the new bridge has subscribed")
    retained = "fault" if CONTROL else "idle"
    return bridge.judge("site/mode", 10, before="fault", retained=retained)
