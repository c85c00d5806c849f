"""While it is not connected, the bridge misses only messages that the broker does not retain.

Steps: a device says `online`, retained. Its will, `offline`, is not retained.
While the bridge's link is down, the device says `online`, retained, again.
Got: the slot keeps `offline`.
Control: the last message is `online!`.
"""

from harness.fleet import on_loopback, start
from harness.mqtt import Bridge, publish, start_broker
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    start_broker()
    bridge = Bridge(start(on_loopback(1))[0])
    bridge.pass_on("site/state", "online", retain=True)
    bridge.pass_on("site/state", "offline")
    bridge.cut_off()
    newest = "online!" if CONTROL else "online"
    publish("site/state", newest, retain=True)
    bridge.reconnect()
    return bridge.judge("site/state", 12, before="offline", retained=newest)
