"""A Mosquitto broker, and the bridge from it to a site's slot."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from harness.fleet import PROGRAM, Site, on_loopback, start, value
from harness.network import MIDDLE
from harness.steps import CONTROL, Verdict, must, reach, run, spawn, within

# An address that only the bridge uses, so that its link can be cut alone.
BRIDGE_DIALS = "127.0.0.2"


def start_broker(*settings: str) -> subprocess.Popen[bytes]:
    lines = "user root", "listener 1883", "allow_anonymous true", *settings
    Path("mosquitto.conf").write_text("\n".join(lines) + "\n")
    broker = spawn("broker", "/usr/sbin/mosquitto", "-c", "mosquitto.conf")
    reach(
        lambda: (
            run("mosquitto_pub", "-h", "127.0.0.1", "-t", "probe", "-n").returncode == 0
        ),
        "the broker listens",
    )
    return broker


def publish(topic: str, payload: str, retain: bool = False) -> None:
    options = "-h", "127.0.0.1", "-q", 1, "-t", topic, "--stdin-file"
    must("mosquitto_pub", *options, *["--retain"] * retain, input=payload)


class Bridge:
    """Runs `stillframe mqtt` for the topics under `site/`."""

    def __init__(self, site: Site) -> None:
        self.site = site
        options = f"--broker=mqtt://{BRIDGE_DIALS}", "--topic=site/#"
        self.process = spawn("bridge", PROGRAM, "mqtt", "--node", site.url, *options)
        self.await_connected(True)

    def slot(self) -> Any:
        return json.loads(value(self.site.view(), self.site.number) or "{}")

    def shown(self, topic: str) -> dict[str, str]:
        """The topic's texts under `present`, `before` and `retained`."""
        it = self.slot().get("topics", {}).get(topic, {})
        return {
            field: part["text"]
            for field, part in {"present": it, **it}.items()
            if field in ("present", "before", "retained") and "text" in part
        }

    def judge(self, topic: str, seconds: float, **expected: str) -> Verdict:
        """Whether the topic fails to show just that soon, and then for so long."""
        within(
            12, lambda: self.shown(topic) == expected or "present" in self.shown(topic)
        )
        is_wrong = within(seconds, lambda: self.shown(topic) != expected)
        return is_wrong, f"expected {expected}, and scans show {self.shown(topic)}"

    def await_connected(self, is_connected: bool) -> None:
        reach(
            lambda: self.slot().get("connected") == is_connected,
            f"connected is {is_connected}",
        )

    def pass_on(self, topic: str, payload: str, retain: bool = False) -> None:
        """Publishes a message, and waits until scans show it."""
        publish(topic, payload, retain)
        reach(
            lambda: self.shown(topic).get("present") == payload, f"scans show {payload}"
        )

    def cut_off(self) -> None:
        MIDDLE.filter(
            "table ip cut { chain sent { type filter hook output priority 0; "
            f"ip daddr {BRIDGE_DIALS} tcp dport 1883 reject with tcp reset; }}; }}"
        )
        publish("site/probe", "The bridge's answer to this meets the cut.")
        self.await_connected(False)

    def reconnect(self) -> None:
        MIDDLE.filter("delete table ip cut")
        self.await_connected(True)


def crash_broker(*settings: str) -> Verdict:
    """Whether a topic goes back when the broker returns with an older message."""
    broker = start_broker("persistence true", *settings)
    bridge = Bridge(start(on_loopback(1))[0])
    bridge.pass_on("site/offer", "500 kW", retain=True)
    broker.send_signal(signal.SIGUSR1)  # Otherwise it saves every 30 minutes.
    reach(Path("mosquitto.db").exists, "the broker saves")
    bridge.pass_on("site/offer", "0 kW", retain=True)
    broker.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    broker.wait()
    bridge.await_connected(False)
    start_broker("persistence true", *settings)
    bridge.await_connected(True)
    retained = "0 kW" if CONTROL else "500 kW"
    return bridge.judge("site/offer", 20, before="0 kW", retained=retained)
