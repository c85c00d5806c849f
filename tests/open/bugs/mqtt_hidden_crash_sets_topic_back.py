"""A topic in the bridge's slot never goes back to an earlier message.

Steps: a Mosquitto that gives no uptime saves its retained messages, takes a newer one, and is killed.
Got: scans show the older message again. An error names the topic.
Control: the broker is stopped cleanly.
"""

from harness.mqtt import crash_broker
from harness.steps import Verdict


def case() -> Verdict:
    return crash_broker("sys_interval 0")
