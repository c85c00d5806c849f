"""A topic in the bridge's slot never goes back to an earlier message.

Steps: Mosquitto saves its retained messages, and takes a newer one. It is killed, and returns with what it saved.
Got: scans show the older message again, and no error names the topic.
Control: the broker is stopped cleanly.
"""

import signal
import time
from pathlib import Path

from harness.fleet import on_loopback, start
from harness.mqtt import Bridge, start_broker
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    broker = start_broker("persistence true")
    bridge = Bridge(start(on_loopback(1))[0])
    bridge.pass_on("site/offer", "500 kW", retain=True)
    broker.send_signal(signal.SIGUSR1)  # Otherwise it saves every 30 minutes.
    reach(Path("mosquitto.db").exists, "the broker saves")
    bridge.pass_on("site/offer", "0 kW", retain=True)
    time.sleep(12)  # The bridge learns what the broker retains.
    broker.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    broker.wait()
    bridge.await_connected(False)
    start_broker("persistence true")
    bridge.await_connected(True)
    has_changed = within(15, lambda: bridge.shown("site/offer") != "0 kW")
    return has_changed, f"after 0 kW, scans show {bridge.shown('site/offer')}"
