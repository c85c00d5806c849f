"""Scripted cases of what a node must refuse, bound or report."""

import base64
import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable
from functools import partial
from typing import Any

from .cases import ask, expect, serve
from .changes import Changes
from .clients import Http, Reply
from .record import now
from .sites import Site, must


def call(site: Site, request: str, body: object = None) -> Reply:
    with site.host.entered():
        method, path = request.split()
        return Http().request(method, path, None if body is None else json.dumps(body).encode())


def tokens(faults: Changes) -> None:
    """No token changes or shows anything, the read-only one changes nothing, and SIGHUP replaces both."""
    for site in (sites := faults.live()[3:]):
        site.environment["STILLFRAME_SET"] = "api.token_file=write,api.read_token_file=read"
        for name in "write", "read":
            (site.folder / name).touch(0o600)
            (site.folder / name).write_text(name * 8)
    faults.heal()

    def status(site: Site, token: str, request: str = "GET /v1/scan") -> int:
        method, path = request.split()
        words = [f"-HAuthorization: Bearer {token * 8}"] * bool(token) + [f"http://127.0.0.1:7400{path}"]
        words += ['-d{"pool":"line","period":1,"amount":5}'] * (method != "GET")
        return int(site.run("curl", "-sm6", "-o/dev/null", "-w%{http_code}", f"-X{method}", *words).stdout)

    def scans(site: Site, token: str) -> bool:
        return status(site, token) == 200

    reads = [f"GET /v1/{it}" for it in ("scan", "status", "overview", "watch", "free?pool=line&period=1")]
    writes = [
        "PUT /v1/slot",
        *(f"POST /v1/{it}" for it in ["update-then-scan", "ticket", "reserve", "give-back"]),
    ]
    for site in sites:
        assert faults.until(partial(scans, site, "read"), 60), "the fleet does not serve"
        expect(site, "tokens", faults.until(partial(site.answers, "/readyz"), 30), "/readyz")
        for request in [*reads, "GET /metrics", *writes]:
            got = [status(site, token, request) for token in ("", "wrong", "read")]
            expect(site, "tokens", got == [401, 401, 403 if request in writes else 200], (request, got))
        assert site.process
        (site.folder / "write").write_text("later" * 8)
        (site.folder / "read").write_text("other" * 8)
        site.process.send_signal(signal.SIGHUP)
        faults.until(partial(scans, site, "later"), 20)
        got = [status(site, token) for token in ("write", "read", "later", "other")]
        expect(site, "tokens", got == [401, 401, 200, 200], got)
    voter = faults.live()[0]
    expect(voter, "tokens", not any(row["seq"] for row in ask(voter)["slots"]), "a slot was written")
    expect(voter, "tokens", call(voter, "GET /v1/free?pool=line&period=1")[1]["free"] == 1000, "a claim")


def signatures(faults: Changes) -> None:
    """Changes that are edited, rival, signed by a replaced key or short of a quorum have no effect."""
    serve(faults)
    voter, file = faults.live()[0], faults.fleet.file

    def refused(command: str, words: str) -> None:
        done = voter.run(voter.program, "roster", *command.split())
        expect(voter, "signatures", done.returncode and words in done.stderr, (command, done.stderr))

    shutil.copy(file, file.with_name("first.toml"))
    faults.sign("move", 1, "--region=signed")
    file.with_name("edited.toml").write_text(file.read_text().replace('"signed"', '"edited"'))
    refused("submit --roster=edited.toml", "is not signed")
    refused("retire 2 --roster=first.toml", "has already signed another roster")
    faults.sign("operator", "--new-key=new.key")
    faults.insist("submit")
    refused("retire 2", "operator")
    file.with_name("new.key").replace(file.with_name("operator.key"))

    faults.live()[3].kill()
    assert faults.until(lambda: call(voter, "GET /v1/status")[1]["unheard"] == [3], 30)
    must(voter.program, "keygen", "--dir", file.with_name("absent"))
    faults.sign("add", "--key=absent/public.key", "--address=192.0.2.20:11400", "--region=r0")
    refused("submit", "could not form a quorum")
    expect(voter, "signatures", ask(voter, "update"), "the fleet has stopped")
    expect(voter, "signatures", call(voter, "GET /v1/status")[1]["roster"] == 2, "one came into force")


def light_sites(faults: Changes) -> None:
    """A light site keeps to its rate, and of two copies of one, one stops."""
    serve(faults)
    light, start = faults.live("light")[0], now()
    acks = [ask(light, "update", b"%d" % step) for step in range(60)]
    expect(light, "rate", all(acks) and now() - start > 50 * 0.2, f"60 updates took {now() - start} s")

    copy = Site(faults.fleet, light.slot, "light")
    must("cp", "-aT", light.folder, copy.folder)
    processes = [light.process, copy.spawn([str(copy.program), "node", f"--dir={copy.folder}"])]
    light.process, voter, end = None, faults.live()[0], now() + 60
    while all(it and it.poll() is None for it in processes) and now() < end:
        for site in light, copy:
            if (ack := ask(site, "update", value := os.urandom(8))) and not ack["superseded"]:
                row = ask(voter)["slots"][light.slot]
                is_shown = row["seq"] == ack["seq"] and row["value"] == base64.b64encode(value).decode()
                expect(site, "stale", is_shown or row["seq"] > ack["seq"], (ack, row))
    for site, process in zip([light, copy], processes, strict=True):
        if process and process.poll() is None:
            is_served = faults.until(partial(ask, site, "update", b"alone"), 60)
            expect(site, "stall", is_served, "the copy that is left")
    ends = [it and it.poll() for it in processes]
    expect(light, "no-halt", set(ends) == {4, None}, ends)


def watches(faults: Changes) -> None:
    """At each kind of site that is cut off, every watch ends as an error, and no total or scan succeeds."""
    serve(faults)
    sites = [faults.live(role)[0] for role in ("voter", "follower", "light", "observer") if faults.live(role)]
    paths = ["watch", "watch?slots=0&changes=true", "watch?interval_ms=600000", "total/watch?field=/kw"]
    commands = [["curl", "-sfN", "-o/dev/null", f"http://127.0.0.1:7400/v1/{it}"] for it in paths]
    early = [(site, site.spawn(command)) for site in sites for command in commands]
    faults.wait(3)
    assert all(it.poll() is None for _, it in early), "a watch has ended before the cut"
    faults.split(sites)
    running = early + [(site, site.spawn(command)) for site in sites for command in commands]
    faults.until(lambda: all(it.poll() is not None for _, it in running), 20)
    for site, watch in running:
        expect(site, "watch-ends", watch.poll(), (watch.args, watch.poll()))
    for site in sites:
        for path in "scan?slots=0", "total?field=/kw", "pools/line?from=0&count=1":
            expect(site, "no-quorum", call(site, f"GET /v1/{path}&timeout_ms=500")[0] in (503, 504), path)


def thin_guest(faults: Changes) -> None:
    """A guest's scan of values that fill its link for 10 s ends within a minute, and it then updates."""
    serve(faults)
    for site in faults.live("voter"):
        assert ask(site, "update", os.urandom(65536))
    (light := faults.live("light")[0]).limit(200)
    done = light.run("curl", "-sf", "http://127.0.0.1:7400/v1/scan?timeout_ms=60000")
    expect(light, "stall", not done.returncode, "the scan")
    expect(light, "stall", all(ask(light, "update", b"after") for _ in range(10)), "the updates")


def margin(faults: Changes) -> None:
    """The margin leaves out a voter that is dead, and one whose roster differs, whose line the log names."""
    voter, other = faults.live()[0], faults.live()[3]

    def shows(**fields: Any) -> None:
        def holds() -> bool:
            return bool(fields.items() <= call(voter, "GET /v1/status")[1].items())

        expect(voter, "margin", faults.until(holds, 30), (fields, call(voter, "GET /v1/status")))

    (edited := faults.fleet.folder / "edited").write_text(
        faults.fleet.file.read_text().replace("r1", "r7", 1)
    )
    other.give(edited)
    faults.heal()
    assert faults.until(lambda: bool(ask(voter)), 60), "the other three do not serve"
    shows(margin=0, unheard=[3])
    said = voter.log.read_text() + other.log.read_text()
    expect(other, "margin", "roster.toml differs" in said and "slot 1" in said and not ask(other), said)
    other.kill()
    other.give(faults.fleet.file)
    serve(faults)
    shows(margin=1, unheard=[])
    other.pause()
    shows(margin=0, unheard=[3])


def crowd(faults: Changes) -> None:
    """Stuck uploads on more connections than a node takes lock no client out, and fill no memory."""
    serve(faults)
    for site in faults.live()[3:5]:
        stuck = []
        for _ in range(3000):
            stuck.append(connection := site.host.make_socket())
            connection.settimeout(20)
            connection.connect(("127.0.0.1", 7400))
            head = b"PUT /v1/slot HTTP/1.1\r\nHost: 127.0.0.1:7400\r\nContent-Length: 65536\r\n\r\n"
            connection.send(head + bytes(60000))
        expect(site, "crowd", ask(site, "update", b"served") and ask(site), "a client is locked out")
        assert site.process
        with open(f"/proc/{site.process.pid}/status") as lines:
            peak_kib = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
        expect(site, "crowd", peak_kib < 256 * 1024, f"it took {peak_kib} KiB")
        for connection in stuck:
            connection.close()


def surroundings(faults: Changes) -> None:
    """A node refuses data in memory. It serves while nothing reads its log, and reports to systemd."""
    site, voter = faults.live()[3], faults.live()[0]
    command = [str(site.program), "node", f"--dir={site.folder}"]
    must("mount", "-t", "tmpfs", "memory", site.folder / "data")
    done = site.run("timeout", 20, *command)
    expect(site, "no-halt", done.returncode == 1 and "memory" in done.stderr, done)
    must("umount", site.folder / "data")

    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(path := str(faults.fleet.folder / "manager"))
    manager.settimeout(15)
    _, full_pipe = os.pipe()
    os.write(full_pipe, bytes(65536))
    with site.host.entered():
        environment = site.environment | {"NOTIFY_SOCKET": path, "WATCHDOG_USEC": "15000000"}
        site.process = subprocess.Popen([*command, "--log-level=debug"], env=environment, stderr=full_pipe)
    serve(faults)
    faults.live()[1].kill()
    said, end = b"", now() + 20
    while now() < end:
        said += manager.recv(4096)
        expect(site, "stall", ask(voter, "update") and ask(site), "a blocked log stops it")
    expect(site, "systemd", b"READY=1" in said and b"STATUS=ready" in said, said)
    expect(site, "systemd", said.count(b"WATCHDOG=1") >= 2, said)


def names(faults: Changes) -> None:
    """Once no host name resolves, all sites serve after the voters restart, and after a blackout."""
    hosts, lookups = faults.fleet.folder / "hosts", faults.fleet.folder / "nsswitch.conf"
    hosts.write_text("".join(f"{site.ip} {site.name}.test\n" for site in faults.live()))
    lookups.write_text("hosts: files\n")
    for file in hosts, lookups:
        must("mount", "--bind", file, f"/etc/{file.name}")
    serve(faults)
    for site in faults.live("voter"):
        faults.sign("move", site.slot, f"--address={site.name}.test:11400")
        faults.insist("submit")
    for step, sites in enumerate([faults.live(), faults.live("voter"), faults.live()]):
        serve(faults)
        faults.wait(5)
        if step:
            hosts.write_text("")
        faults.blackout(sites)
        if not faults.until(lambda: all(ask(site, ms=500) for site in faults.live()), 30):
            return expect(site, "stall", False, (step, [it.name for it in faults.live() if not ask(it)]))
        expect(site, "stall", True, step)


def idle(faults: Changes) -> None:
    """Hidden sites serve at once after a quiet spell, though their NATs keep an idle path for only 30 s."""
    for site in (hidden := faults.live()[3:]):
        site.hide()
        for setting in [
            "tcp_timeout_established=30",
            "udp_timeout=30",
            "udp_timeout_stream=30",
            "tcp_loose=0",
        ]:
            site.run("sysctl", f"net.netfilter.nf_conntrack_{setting}").check_returncode()
        site.run("nft", "add rule ip nat inward ct state invalid drop").check_returncode()
    serve(faults)
    for seconds in 40, 70:
        faults.wait(seconds)
        for site in hidden:
            answer = ask(site, "scan" if site.role == "observer" else "update-then-scan")
            expect(site, "stall", answer, f"after {seconds} s")


def new_files(faults: Changes) -> None:
    """Keys and rosters survive a power cut straight after the command that made them."""
    (site := faults.live()[0]).move_to_own_disk()
    new = site.folder / "new"

    def files() -> dict[str, bytes]:
        """All but `roster.checked`, which only saves a node some work."""
        paths = (path for path in new.rglob("*") if path.is_file() and path.name != "roster.checked")
        return {str(path.relative_to(new)): path.read_bytes() for path in paths}

    for command in (
        f"init --nodes=4 --light=1 --dir={new}",
        f"keygen --dir={new}/a/b",
        f"join --dir={new}/c {new}/roster.toml",
        f"roster move 1 --region=elsewhere --roster={new}/roster.toml",
        f"roster operator --new-key={new}/a/new.key --roster={new}/roster.toml",
    ):
        must(site.program, *command.split())
        before = files()
        site.cut_power()
        lost = [name for name, _ in before.items() - files().items()]
        expect(site, "lost", not lost, (command.split()[:2], lost))


GUARDS: dict[str, Callable[[Changes], None]] = {
    it.__name__.replace("_", "-"): it
    for it in (
        tokens,
        signatures,
        light_sites,
        watches,
        thin_guest,
        margin,
        crowd,
        surroundings,
        names,
        idle,
        new_files,
    )
}
