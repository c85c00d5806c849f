"""A topic in the bridge's slot never goes back to an earlier message.

Steps: Mosquitto saves its retained messages, and takes a newer one. It is killed, and returns with what it saved.
Got: scans show the older message again, and no error names the topic.
Control: the broker is stopped cleanly.
"""

from harness.mqtt import crash_broker
from harness.steps import Verdict


def case() -> Verdict:
    return crash_broker()
