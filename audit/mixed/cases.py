"""Scripted cases, for promises that a random load does not reach. Each has four voters and two guests."""

import base64
import json
import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import stillframe

from ..market import LIMIT
from .changes import Changes
from .clients import Client, Commands, Http, Python, Rust
from .record import NO_ANSWER
from .sites import Site, must

DISPATCHER = Path(__file__).parents[2] / "examples/dispatcher.py"


def expect(site: Site, rule: str, holds: object, what: object) -> None:
    site.fleet.record.add("expected")
    if not holds:
        site.fleet.record.complain(rule, f"{site.name}: {what}"[:500])


def ask(site: Site, call: str = "scan", value: bytes = b"", ms: int = 5000) -> Any:
    """The answer to a bare request, or None."""
    with site.host.entered():
        status, answer = Http().call(call, ms, None, value)
    return answer if status == 200 else None


def serve(faults: Changes) -> None:
    faults.heal()
    assert faults.until(lambda: all(map(ask, faults.live())), 60), "the fleet does not serve"


def new_clients(site: Site, state: str) -> list[Client]:
    """The commands save every round, so they must not share `state` with a library that is under test."""
    os.environ["XDG_STATE_HOME"] = str(site.fleet.folder / f"{site.name}.{state}")
    with site.host.entered():
        return [Commands(site.program)] if state == "commands" else [Python(), Rust(site.program)]


def floors(faults: Changes) -> None:
    """Every disk goes back, which no node can tell. No client may then accept the old state."""
    voters, sites = faults.live("voter"), faults.live()[3:]
    for changes_roster in False, True:
        serve(faults)
        for site in voters:  # Large views take another path in both libraries.
            assert ask(site, "update", b"old" * (1 if changes_roster else 20000))
        for site in faults.live():
            site.kill()
            must("cp", "-aT", site.folder, f"{site.folder}.old")
        serve(faults)
        if changes_roster:
            faults.sign("move", 0, "--region=elsewhere")
            faults.insist("submit")
        for _ in range(150):  # More rounds than the restored fleet will make.
            assert ask(voters[0], "update", b"new")
        held = [(it, c) for it in sites for state in ("commands", "both") for c in new_clients(it, state)]
        for site, client in held:
            with site.host.entered():
                assert client.call("scan", 5000, None)[0] == 200
        for site in faults.live():
            site.kill()
            must("rm", "-r", site.folder)
            must("mv", f"{site.folder}.old", site.folder)
        for site in voters:
            must(site.program, "trust-copy", "--dir", site.folder)
        serve(faults)
        assert base64.b64decode(ask(sites[0])["slots"][0]["value"]).startswith(b"old"), "nothing was lost"
        held += [(site, client) for site in sites * changes_roster for client in new_clients(site, "both")]
        with ThreadPoolExecutor(len(held)) as pool:
            list(pool.map(lambda it: refuses_the_old_state(*it), held))
        shown = [row["value"] for row in ask(voters[0], "update-then-scan")["slots"]]
        expect(voters[0], "floors", base64.b64encode(b"refused").decode() not in shown, "it took effect")


def refuses_the_old_state(site: Site, client: Client) -> None:
    calls = [("scan", None), ("scan", "0-1")]
    calls += [("update", None), ("update-then-scan", "0")] * (site.role != "observer")
    with site.host.entered():
        for call, slots in calls:
            status, answer = client.call(call, 1500, slots, b"refused")
            expect(
                site, "floors", status not in (200, NO_ANSWER) and "round" in answer, (client, call, answer)
            )
        expect(site, "floors", next(client.watch(None), None) is None, (client, "watch"))
        if not isinstance(client, Python) or site.role == "observer":
            return
        for name, more in ("free", []), ("reserve", [5]):
            try:
                expect(site, "floors", False, getattr(client.client, name)("line", 1, *more, timeout=1.5))
            except stillframe.Unavailable as error:
                expect(site, "floors", error.code == "behind", error)


def withdrawn(faults: Changes) -> None:
    """A change that only a cut-off node holds comes into force on its return, unless it was withdrawn."""
    taker, other, *_ = faults.live()
    for slot, withdraws in (4, False), (3, True):
        serve(faults)
        assert faults.until(lambda: all(site.answers("/readyz") for site in faults.live("voter")), 30)
        faults.sign("retire", slot, "--free-from=0")
        strand_the_change(faults, taker)
        assert faults.until(lambda: bool(ask(other, "update")), 30), "the other three do not serve"
        assert not faults.until(partial(is_retired, other, slot), 8), "the others had the change too"
        if withdraws:
            done = other.run(other.program, "roster", "withdraw")
            assert not done.returncode, done.stderr
        faults.heal()
        has_come = faults.until(partial(is_retired, other, slot), 20)
        expect(other, "withdrawn", has_come != withdraws, f"slot {slot} is retired: {has_come}")
        expect(taker, "stall", ask(taker, "update"), "it does not serve")
        faults.fleet.sites[slot].is_gone.value = has_come


def is_retired(site: Site, slot: int) -> bool:
    return slot in (ask(site) or {}).get("retired", [])


def strand_the_change(faults: Changes, taker: Site) -> None:
    """A node scans before it takes a change, so the others must answer. But they cannot save its bid."""
    others = [site for site in faults.live("voter") if site is not taker]
    pids = [f"--attach={site.process.pid}" for site in others if site.process]
    tracer = taker.spawn(["strace", "-fqq", "--trace=pwrite64", "--inject=pwrite64:error=EIO", *pids])
    time.sleep(1)
    done = taker.run(taker.program, "roster", "submit", "--trust-free-from", "--timeout-ms=2500")
    assert "not in force yet" in done.stderr, f"it was not taken: {done}"
    faults.split([taker])
    for site in others:
        site.kill()
    tracer.wait()
    faults.mend(others)


def mqtt(faults: Changes) -> None:
    """After each restart of the broker, the bridge or the node, the slot has each topic's newest message."""
    serve(faults)
    for site in faults.live("voter")[0], faults.live("light")[0]:
        bridge = [str(site.program), "mqtt", "--topic=t/#", "--heartbeat-ms=500"]
        commands, newest = {"broker": ["mosquitto"], "bridge": bridge}, {}
        processes = {name: site.spawn(command) for name, command in commands.items()}
        for step, victim in enumerate(["broker", "bridge", "kill", "wipe", "bridge", "blackout", "broker"]):
            topic = f"t/{step % 3}"
            newest[topic] = step
            # A message is missed while the bridge is not connected, so it is sent until it shows.
            for _ in range(60):
                site.run("mosquitto_pub", "-h", "127.0.0.1", "-t", topic, "-m", step)
                time.sleep(0.5)
                if (shown := topics_of(site)).get(topic) == step:
                    break
            expect(site, "mqtt", shown == newest, (victim, shown, newest))
            if victim in processes:
                processes[victim].kill()
                processes[victim].wait()
                processes[victim] = site.spawn(commands[victim])
            else:
                getattr(faults if victim == "blackout" else site, victim)()
                serve(faults)


def topics_of(site: Site) -> dict[str, int]:
    view = ask(site.fleet.live("observer")[0])
    value = base64.b64decode((view and view["slots"][site.slot]["value"]) or "") or '{"topics": {}}'
    topics = json.loads(value)["topics"].items()
    # No topic of these cases is both retained and sent live on an earlier connection.
    return {topic: it.get("before", it.get("retained", it))["json"] for topic, it in topics}


def mqtt_login(faults: Changes) -> None:
    """A wrong password ends the bridge. A retained message has no time, and one too large is left out."""
    serve(faults)
    site, folder = faults.live()[0], faults.fleet.file.parent
    must("mosquitto_passwd", "-c", "-b", folder / "users", "site", "right")
    (folder / "broker.conf").write_text(f"user root\nlistener 1883 127.0.0.1\npassword_file {folder}/users\n")
    site.spawn(["mosquitto", "-c", str(folder / "broker.conf")])
    publish = partial(site.run, "mosquitto_pub", "-h", "127.0.0.1", "-u", "site", "-P", "right", "-q", 1)
    assert faults.until(lambda: not publish("-r", "-t", "t/old", "-m", 1).returncode, 20), "no broker"
    bridge = [str(site.program), "mqtt", "--topic=t/#", "--username=site", f"--password-file={folder}/word"]
    (folder / "word").write_text("wrong\n")
    done = site.run("timeout", 20, *bridge)
    expect(site, "mqtt", done.returncode == 1, done)
    (folder / "word").write_text("right\n")
    site.spawn(bridge)
    expect(site, "mqtt", faults.until(lambda: topics_of(site) == {"t/old": 1}, 20), topics_of(site))
    value = json.loads(base64.b64decode(ask(site)["slots"][site.slot]["value"]))
    expect(site, "mqtt", value["topics"]["t/old"] == {"at_ms": None, "retained": {"json": 1}}, value)
    publish("-t", "t/old", "-m", json.dumps("x" * 70000))
    publish("-t", "t/new", "-m", 2)
    is_right = faults.until(lambda: topics_of(site) == {"t/old": 1, "t/new": 2}, 20)
    expect(site, "mqtt", is_right and "t/old" in site.log.read_text(), topics_of(site))


def agents(faults: Changes) -> None:
    """The example agents sell no more than the limit, through faults and their own restarts."""
    serve(faults)
    command = [sys.executable, str(DISPATCHER), "http://127.0.0.1:7400", "--seconds=600", "--period=3"]
    running = {site: site.spawn(command) for site in faults.live("voter", "light")}
    for fault in ["blackout", "wipe", "pause", "wipe_guest", "cut", "restart"] * 2:
        faults.wait(3)
        getattr(faults, fault)()
        running[site := faults.one("voter", "light")].kill()
        running[site] = site.spawn(command)
        faults.wait(faults.rng.random())
        faults.heal()
    sold = Counter[int]()
    for site in running:
        for sale in map(json.loads, re.findall(r'{"site".*?}', site.log.read_text())):
            sold[sale["period"]] += sale["kw"]
    assert max(sold.values()) > LIMIT * 0.8, "the line was never nearly full"
    for period, kw in sold.items():
        expect(site, "oversold", kw <= LIMIT, (period, kw))


def refusals(faults: Changes) -> None:
    """Each documented refusal of a guest or of a claim has its code, and no effect."""
    serve(faults)
    voter, light, observer = faults.live()[3:]
    claim = {"pool": "line", "period": 1, "amount": 5, "id": "a"}
    requests: list[tuple[Site, str, object, int, str]] = [
        (observer, "PUT /v1/slot", 1, 403, "no_slot"),
        (observer, "POST /v1/reserve", claim, 403, "no_slot"),
        (light, "PUT /v1/slot", "x" * 255, 413, "value_too_large"),
        (light, "POST /v1/roster", 1, 403, "not_a_voter"),
        (light, "POST /v1/update-then-scan?slots=5", 1, 422, "no_such_slot"),
        (voter, "POST /v1/update-then-scan?slots=3-1", 1, 422, "no_such_slot"),
    ]
    for site in voter, light:
        requests += [
            (site, "POST /v1/reserve", claim, 200, "receipt"),
            (site, "POST /v1/reserve", claim | {"amount": 6}, 409, "id_reused"),
            (site, "POST /v1/reserve", claim | {"pool": "other"}, 404, "unknown_pool"),
            (site, "POST /v1/reserve", claim | {"amount": -1}, 400, "bad_request"),
            (site, "POST /v1/reserve", claim | {"amount": 2**64 - 1, "id": "b"}, 200, "'rating'"),
            (site, "POST /v1/give-back", {"pool": "line", "period": 2, "id": "a"}, 404, "unknown_claim"),
        ]
    requests.append((observer, "GET /v1/free?pool=line&period=1", None, 200, "'free': 990"))
    for site, request, body, status, words in requests:
        with site.host.entered():
            method, path = request.split()
            reply = Http().request(method, path, None if body is None else json.dumps(body).encode())
        expect(site, "refusals", reply[0] == status and words in str(reply[1]), (request, body, reply))
    expect(voter, "refusals", not any(row["seq"] for row in ask(voter)["slots"]), "a slot was written")


CASES: dict[str, Callable[[Changes], None]] = {
    it.__name__.replace("_", "-"): it for it in (floors, withdrawn, mqtt, mqtt_login, agents, refusals)
}
