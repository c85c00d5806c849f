"""Each retained topic comes into the bridge's slot, or an error names it.

Steps: a Mosquitto with its default queue retains an image of 8 MB, and 1,150 small topics. The bridge then starts.
Got: the broker drops some from its full queue, and the bridge never asks again.
Control: there is no image.
"""

from pathlib import Path

from harness.fleet import on_loopback, start
from harness.mqtt import Bridge, publish, start_broker
from harness.steps import CONTROL, Verdict, within

TOPICS = [f"site/{it}" for it in range(1150)]


def case() -> Verdict:
    start_broker()
    if not CONTROL:
        publish("site/image", "x" * 8_000_000, retain=True)
    for topic in TOPICS:
        publish(topic, "1", retain=True)
    bridge = Bridge(start(on_loopback(1))[0])

    def count_missing() -> int:
        saved, log = bridge.slot()["topics"], Path("bridge.log").read_text()
        return sum(it not in saved and f'"{it}"' not in log for it in TOPICS)

    within(30, lambda: count_missing() == 0)
    missing = count_missing()
    return missing > 0, f"{missing} topics are neither saved nor named"
