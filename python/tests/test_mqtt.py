"""`stillframe mqtt`, between a real broker and a real node.

The tests need Mosquitto, and Node.js with the package `aedes` on its `NODE_PATH`.
"""

import base64
import getpass
import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import pytest
import trustme
from harness import PATIENCE, Cluster, Processes, claim_ports, wait_for

from stillframe import StillframeError

BROKER, BRIDGE = 0, 1
AEDES = "require('net').createServer(require('aedes')().handle).listen(%d, '127.0.0.1')"


class Site(Processes):
    """A broker and a bridge, beside one node."""

    def __init__(self, folder: Path, cluster: Cluster, ports: range) -> None:
        super().__init__(self._launch_one)
        self.folder, self.cluster, (self.port, self.tls_port) = folder, cluster, ports
        self.flags = [f"--broker=mqtt://127.0.0.1:{self.port}", "--topic=site/#"]
        self.heartbeat = "--heartbeat-ms=200"
        self.broker = ["/usr/sbin/mosquitto", "-c", "broker.conf"]
        self.settings = [
            f"user {getpass.getuser()}",
            "per_listener_settings true",
            f"listener {self.port} 127.0.0.1",
            "allow_anonymous true",
        ]

    def _launch_one(self, number: int) -> subprocess.Popen[bytes]:
        if number == BROKER:
            (self.folder / "broker.conf").write_text("\n".join(self.settings) + "\n")
            broker = subprocess.Popen(self.broker, cwd=self.folder)
            wait_for("the broker", self._listens)
            return broker
        command = [self.cluster.program, "mqtt", f"--node={self.cluster.urls[-1]}", *self.flags]
        with (self.folder / "said").open("wb") as said:
            return subprocess.Popen([*command, self.heartbeat], cwd=self.folder, stderr=said)

    def _listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def said(self) -> str:
        return (self.folder / "said").read_text()

    def publish(self, topic: str, payload: bytes, *flags: str) -> None:
        command = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(self.port), "-q", "1", "-t", topic]
        subprocess.run([*command, *(flags or ["-s"])], input=payload, check=True)

    def value_once(self, holds: Callable[[Any], object]) -> Any:
        """The first value in the slot for which `holds` is true."""
        seen: list[Any] = []
        with self.cluster.client(-1) as node:

            def look() -> object:
                seen.append(json.loads(node.scan().slots[-1].value or "null"))
                return seen[-1] and holds(seen[-1])

            wait_for("the slot to change", look)
        return seen[-1]

    def topics_with(self, topic: str) -> Any:
        return self.value_once(lambda value: topic in value["topics"])["topics"]

    def await_topic(self, topic: str, **expected: object) -> None:
        """Waits until the topic has just these fields, besides its time."""
        expected["at_ms"] = ANY
        self.value_once(lambda value: value["topics"].get(topic) == expected)

    def connect(self, *numbers: int) -> None:
        self.start(*numbers)
        self.value_once(lambda value: value["connected"] and "Subscribed" in self.said())


@pytest.fixture
def site(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Site]:
    """With a parameter of 1, the node is a light site."""
    light = getattr(request, "param", 0)
    ports, claims = claim_ports(2)
    with (
        claims,
        Cluster(tmp_path / "cluster", 1, f"--light={light}", guests=light).serving() as cluster,
    ):
        site = Site(tmp_path, cluster, ports)
        yield site
        site.kill_all()


@pytest.fixture(params=["mosquitto", "aedes"])
def each_broker(site: Site, request: pytest.FixtureRequest) -> None:
    if request.param == "aedes":
        site.broker = ["node", "--eval", AEDES % site.port]


at_each_broker = pytest.mark.usefixtures("each_broker")


def earlier(topics: Any) -> Any:
    """What these topics with live messages become when their connection ends."""
    return {
        name: {"at_ms": it["at_ms"], "before": {key: it[key] for key in it.keys() - {"at_ms"}}}
        for name, it in topics.items()
    }


@pytest.fixture
def one_of_four(tmp_path: Path) -> Iterator[Site]:
    ports, claims = claim_ports(2)
    with claims, Cluster(tmp_path / "cluster", 4).serving() as cluster:
        site = Site(tmp_path, cluster, ports)
        yield site
        site.kill_all()


@at_each_broker
def test_each_topic_keeps_its_newest_message_whole(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    binary = b"\xff\n\0\r\n" + os.urandom(3000)
    site.publish("site/count", b"".join(b"%d\n" % count for count in range(500)), "-l")
    site.publish("site/battery", b'{\n  "kw": 1.50\n}\n')
    site.publish("site/frame", binary)
    site.publish("elsewhere", b"1")
    site.publish('site/"ö"', b"two\nlines")
    topics = site.topics_with('site/"ö"')
    assert all(message.pop("at_ms") > 0 for message in topics.values())
    assert topics == {
        "site/count": {"json": 499},
        "site/battery": {"json": {"kw": 1.5}},
        "site/frame": {"base64": base64.b64encode(binary).decode()},
        'site/"ö"': {"text": "two\nlines"},
    }


@at_each_broker
def test_a_reader_can_tell_a_quiet_topic_a_lost_broker_and_an_unknown_age(site: Site) -> None:
    site.start(BROKER)
    site.publish("site/old", b"1", "-s", "--retain")
    site.connect(BRIDGE)
    site.topics_with("site/old")
    site.publish("site/live", b"2")
    topics = site.topics_with("site/live")
    assert topics["site/old"] == {"at_ms": None, "retained": {"json": 1}}
    later = site.value_once(lambda value: value["at_ms"] > topics["site/live"]["at_ms"] + 600)
    assert later["topics"] == topics

    with site.killed(BROKER):
        assert site.value_once(lambda value: not value["connected"])["topics"] == {
            "site/old": {"at_ms": None, "before": {"json": 1}},
            "site/live": {"at_ms": topics["site/live"]["at_ms"], "before": {"json": 2}},
        }
    site.connect()
    with site.paused(BROKER):
        site.value_once(lambda value: not value["connected"])
    site.connect()
    site.publish("site/back", b"3")
    site.topics_with("site/back")


def test_an_old_retained_message_does_not_come_back_with_the_broker(site: Site) -> None:
    site.settings.insert(0, "persistence true")
    site.start(BROKER)
    site.publish("site/mode", b"old", "-s", "--retain")
    site.connect(BRIDGE)
    site.publish("site/mode", b"new")
    site.value_once(lambda value: value["topics"].get("site/mode", {}).get("text") == "new")
    site.running[BROKER].terminate()
    site.running[BROKER].wait()
    site.value_once(lambda value: not value["connected"])
    site.connect(BROKER)
    site.publish("site/last", b"1")
    assert site.topics_with("site/last")["site/mode"] == {
        "at_ms": ANY,
        "before": {"text": "new"},
        "retained": {"text": "old"},
    }


@at_each_broker
def test_quiet_retained_topics_are_shown_while_connected_and_give_way_to_news(site: Site) -> None:
    site.start(BROKER)
    for number in range(4):
        site.publish(f"site/{number}", b"old", "-s", "--retain")
    site.connect(BRIDGE)
    start = site.value_once(lambda value: len(value["topics"]) == 4)["at_ms"]
    value = site.value_once(lambda value: value["at_ms"] > start + 12_000)
    assert value["connected"]
    assert site.said().count("\n") == 1
    assert list(value["topics"].values()) == [{"at_ms": None, "retained": {"text": "old"}}] * 4
    site.publish("site/0", b"new", "-s", "--retain")
    site.await_topic("site/0", text="new")


@at_each_broker
@pytest.mark.parametrize("count", [280, 500], ids=["within a slot's size", "beyond it"])
def test_only_a_flood_ends_present_values_and_neither_raises_an_error(
    site: Site, count: int
) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/kept", b"1", "-s", "--retain")
    site.publish("site/once", b"2")
    before = site.topics_with("site/once")
    with site.paused(BRIDGE):
        site.publish("site/cells", (b"x" * 200 + b"\n") * count, "-l")
    site.publish("site/last", b"3")
    start = site.value_once(lambda value: "site/last" in value["topics"])["at_ms"]
    topics = site.value_once(lambda value: value["at_ms"] > start + 6000)["topics"]
    if count == 500:
        before = earlier(before)
        before["site/kept"]["retained"] = {"json": 1}
    assert topics == topics | before
    assert "error" not in site.said()


def test_a_dropped_message_that_leaves_no_copy_ends_the_present_value(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/offer", b"500", "-s", "--retain")
    site.publish("site/breaker", b"on")
    site.topics_with("site/breaker")
    with site.paused(BRIDGE):
        site.publish("site/cells", (b"x" * 2000 + b"\n") * 8000, "-l")
        site.publish("site/offer", b"", "-n", "--retain")
        site.publish("site/breaker", b"off")
    site.await_topic("site/offer", before={"json": 500})
    site.await_topic("site/breaker", before={"text": "on"})

    def is_present_again(value: Any) -> bool:
        site.publish("site/breaker", b"off")
        return "text" in value["topics"]["site/breaker"]

    site.value_once(is_present_again)


def test_the_last_message_of_a_connection_is_saved_in_the_outage(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    with site.paused(BRIDGE):
        site.publish("site/offer", b"500")
        site.running[BROKER].terminate()
        site.running[BROKER].wait()
    assert list(site.value_once(lambda value: not value["connected"])["topics"]) == ["site/offer"]


def test_a_retained_message_that_the_broker_dropped_is_fetched(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/breaker", b"on", "-s", "--retain")
    site.topics_with("site/breaker")
    with site.paused(BRIDGE):
        site.publish("site/cells", (b"x" * 2000 + b"\n") * 8000, "-l")
        site.publish("site/breaker", b"off", "-s", "--retain")
    site.await_topic("site/breaker", before={"text": "on"}, retained={"text": "off"})


@at_each_broker
def test_a_message_that_was_cleared_while_the_bridge_was_off_is_no_longer_retained(
    site: Site,
) -> None:
    site.start(BROKER)
    site.publish("site/offer", b"500", "-s", "--retain")
    site.connect(BRIDGE)
    site.await_topic("site/offer", retained={"json": 500})
    with site.killed(BRIDGE):
        site.publish("site/offer", b"", "-n", "--retain")
    site.connect()
    site.await_topic("site/offer", before={"json": 500})


def test_every_topic_that_is_left_out_is_named(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/full", b"x" * 65_400)
    site.topics_with("site/full")
    for number in range(120):
        site.publish(f"site/{number}", b"x" * 100)
    wait_for("every name", lambda: all(f'"site/{it}"' in site.said() for it in range(120)))


@pytest.mark.parametrize("site", [1], indirect=True)
def test_an_outage_erases_nothing_from_a_full_light_site(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/offer", b"x")
    site.topics_with("site/offer")
    with site.cluster.client(-1) as node:
        room = 257 - len(node.scan().slots[-1].value or b"")
    site.publish("site/offer", b"x" * room)
    site.await_topic("site/offer", text="x" * room)
    site.publish("site/offer", b"x" * (room + 1))
    site.await_topic("site/offer", before={"text": "x" * room})
    assert "large" in site.said()
    site.publish("site/offer", b"y" * room)
    full = site.value_once(lambda value: "text" in value["topics"]["site/offer"])["topics"]
    site.kill(BROKER)
    assert site.value_once(lambda value: not value["connected"])["topics"] == earlier(full)


@at_each_broker
def test_no_topic_is_lost_when_the_node_or_the_bridge_restarts(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    with site.cluster.killed(0):
        site.publish("site/retained", b"1", "-s", "--retain")
        site.publish("site/once", b"2")
        wait_for("a complaint", lambda: "not up to date" in site.said())
    site.cluster.wait_until_ready()
    before = site.topics_with("site/once")
    site.kill(BRIDGE)
    site.connect(BRIDGE)
    site.publish("site/new", b"3")
    expected = earlier(before) | {"site/new": {"at_ms": ANY, "json": 3}}
    expected["site/retained"]["retained"] = {"json": 1}
    site.value_once(lambda value: value["topics"] == expected)


def test_a_restart_does_not_undo_a_write_that_is_on_its_way(one_of_four: Site) -> None:
    site, offers = one_of_four, [0]
    site.heartbeat = "--heartbeat-ms=5000"
    site.connect(BROKER, BRIDGE)
    with site.cluster.client(0) as node:
        views = node.watch()
        next(views)
        for turn in range(1, 7):
            site.publish("site/offer", b"%d" % (2 * turn))
            while offers[-1] < 2 * turn:
                topics = json.loads(next(views).slots[-1].value or "")["topics"]
                offer = topics.get("site/offer", {"json": 0})
                offers.append(offer.get("before", offer)["json"])
            # The sleeps only make the race likely.
            with site.cluster.paused(1, 2):
                site.publish("site/offer", b"%d" % (2 * turn + 1))
                time.sleep(0.5)
                site.kill(BRIDGE)
                site.start(BRIDGE)
                time.sleep(1)
            site.connect()
    assert offers == sorted(offers)


def test_a_new_key_keeps_no_topic_of_the_old_one(one_of_four: Site) -> None:
    site = one_of_four
    site.connect(BROKER, BRIDGE)
    site.publish("site/offer", b"9000")
    site.topics_with("site/offer")
    site.kill(BRIDGE)
    site.cluster.rekey(3)
    site.connect(BRIDGE)
    site.publish("site/charge", b"21")
    assert list(site.topics_with("site/charge")) == ["site/charge"]


def test_nor_does_a_bridge_that_runs_on_through_the_change_of_key(one_of_four: Site) -> None:
    site = one_of_four
    site.connect(BROKER, BRIDGE)
    site.publish("site/offer", b"9000")
    site.topics_with("site/offer")
    site.kill(BRIDGE)
    # No write fails meanwhile, and no heartbeat comes.
    site.heartbeat = "--heartbeat-ms=600000"
    site.connect(BRIDGE)
    site.publish("site/mode", b"heard by this run")
    site.topics_with("site/mode")
    site.cluster.rekey(3)
    site.publish("site/charge", b"21", "-s", "--retain")
    assert list(site.topics_with("site/charge")) == ["site/charge", "site/mode"]


@pytest.mark.parametrize("site", [1], indirect=True)
def test_it_listens_while_its_opening_waits_for_a_light_sites_gap(site: Site) -> None:
    site.cluster.change(0, "limit", "1", "--gap-ms=60000")
    with site.cluster.client(1) as light:
        light.update("waits, as a new site's first does")
        with pytest.raises(StillframeError):
            _ = [light.update("uses up the writes that were saved", timeout=3) for _ in range(100)]
    with site.cluster.client(0) as voter:
        before = voter.scan().slots[1].seq
        site.start(BROKER, BRIDGE)
        wait_for("a subscription", lambda: "Subscribed" in site.said())
        assert voter.scan().slots[1].seq == before > 0


@at_each_broker
def test_what_is_too_large_is_named_and_the_last_good_messages_stay(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/a", b"a" * 40_000)
    site.publish("site/b", b"good")
    before = site.topics_with("site/b")
    site.publish("site/b", b"b" * 40_000)
    site.publish("site/huge", b"h" * 5_000_000, "-s", "--retain")
    site.publish("site/small", b"1")
    after = site.topics_with("site/small")
    assert after == before | earlier({"site/b": before["site/b"]}) | {"site/small": ANY}
    errors = [line for line in site.said().splitlines() if "too large" in line and "65536" in line]
    assert sorted(line.split('"')[1] for line in errors) == ["site/b", "site/huge"]


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_light_sites_lower_limit_is_kept_too(site: Site) -> None:
    site.connect(BROKER, BRIDGE)
    site.publish("site/long", b"a" * 300)
    site.publish("site/short", b"1")
    assert list(site.topics_with("site/short")) == ["site/short"]
    assert "allows this light site 256" in site.said()


def test_tls_and_a_password_are_checked(site: Site, tmp_path: Path) -> None:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    trustme.CA().cert_pem.write_to_path(tmp_path / "other.pem")
    identity = authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem
    identity.write_to_path(tmp_path / "broker.pem")
    subprocess.check_call(
        ["mosquitto_passwd", "-b", "-c", "users", "me", "two words"], cwd=tmp_path
    )
    site.settings += [f"listener {site.tls_port} 127.0.0.1", "password_file users"]
    site.settings += ["certfile broker.pem", "keyfile broker.pem"]
    site.start(BROKER)

    def start(password: str, trusted: str) -> subprocess.Popen[bytes]:
        (tmp_path / "password").write_text(password)
        site.flags = [f"--broker=mqtts://127.0.0.1:{site.tls_port}", "--topic=a", "--topic=+/b"]
        site.flags += ["--username=me", "--password-file=password", f"--broker-ca-file={trusted}"]
        site.start(BRIDGE)
        return site.running[BRIDGE]

    assert start("wrong", "ca.pem").wait(PATIENCE) == 1
    assert "--password-file" in site.said()
    assert start("two words", "other.pem").wait(PATIENCE) == 1
    assert "--broker-ca-file" in site.said()
    start("\ufefftwo words\r\n  \n", "ca.pem")
    site.connect()
    site.publish("x/b", b"1")
    site.topics_with("x/b")


def test_an_observer_is_refused(tmp_path: Path) -> None:
    (port,), claims = claim_ports(1)
    with claims, Cluster(tmp_path / "fleet", 1, "--observers=1", guests=1).serving() as fleet:
        flags = [f"--broker=127.0.0.1:{port}", "--topic=a", f"--node={fleet.urls[1]}"]
        ended = subprocess.run(
            [fleet.program, "mqtt", *flags], capture_output=True, timeout=PATIENCE
        )
    assert (ended.returncode, b"is an observer" in ended.stderr) == (1, True)


def test_a_follower_is_filled_up_to_its_own_limit(tmp_path: Path) -> None:
    ports, claims = claim_ports(2)
    with claims, Cluster(tmp_path / "cluster", 1, "--followers=1", guests=1).serving() as cluster:
        cluster.change(0, "limit", "1", "--value-bytes=2048")
        site = Site(tmp_path, cluster, ports)
        try:
            site.start(BROKER)
            for number in range(31):
                site.publish(f"site/cell/{number:02}", b'{"volts":3.30}', "-s", "--retain")
            site.start(BRIDGE)
            site.value_once(lambda value: len(value["topics"]) == 27)
        finally:
            site.kill_all()


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_light_sites_gap_is_waited_out_and_is_no_fault(site: Site) -> None:
    site.cluster.change(0, "limit", "1", "--gap-ms=8000")
    site.connect(BROKER, BRIDGE)
    seqs = set()
    with site.cluster.client(0) as voter:

        def has_used_up_its_savings() -> bool:
            seqs.add(voter.scan().slots[1].seq)
            return len(seqs) > 5

        wait_for("writes that wait for the gap", has_used_up_its_savings)
    assert "write again" not in site.said()
