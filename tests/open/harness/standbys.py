"""Cases in which a copy of a site's folder runs in its place."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, roster, sign, start, submit, value
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach


def put(site: Site, text: str) -> int:
    return site.call("PUT", "/v1/slot?timeout_ms=60000", text.encode())[0]


def switch(version: int, at: Site) -> None:
    """Puts that wire version in force, though one voter may be silent."""
    words = "version", version, "--leave-behind=1"
    reach(lambda: roster(*words, at=at).returncode == 0, "the switch is signed")
    submit(at)


def early_update(
    is_light: bool,
    peers_restart: bool = False,
    has_written: bool = True,
    update: Callable[[Site, str], int] = put,
    versions: tuple[int, int] = (9, 9),
    loses_disk: bool = False,
    roster_changes: bool = False,
) -> Verdict:
    """Site 3 gets an update before it has ever caught up, and its standby then saves another.

    The first of the wire `versions` is in force until then, and the second when the site's line comes back.
    """
    *lines, spare = (Line(it) for it in range(5))
    sites = on_lines(lines[:3], light=lines[3:]) if is_light else on_lines(lines)
    original, standby = sites[3], Site(4, spare.host)
    start(sites)
    if versions[0] != 9:
        switch(versions[0], sites[0])
    if has_written:
        original.save(b"before")
        update(original, "before")
    original.kill()
    shutil.copytree(original.dir, standby.dir)
    if loses_disk:
        shutil.rmtree(original.dir / "data")
        (original.dir / "data").mkdir()
    original.host.drop("ip daddr != 127.0.0.1")
    original.start()
    reach(original.status, "the original answers")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(update, original, "early")
        if not CONTROL:
            standby.start()
            standby.save(b"later")
            standby.kill()
        if versions[1] != versions[0]:
            switch(versions[1], sites[0])
        if roster_changes:
            sign("label", 0, "kind=voter")
            submit(sites[0])
        if peers_restart:
            for peer in sites[:3]:
                peer.kill()
            start(sites[:3])
        original.host.drop()
    shown = value(sites[0].view(), 3)
    is_wrong = shown != (b"early" if CONTROL else b"later")
    return is_wrong, f"the update got {early.result()}, and the slot has {shown!r}"


def light_pair() -> tuple[Site, Site, Site]:
    """A lone voter, its light site, and a place for that site's spare. None runs yet."""
    home, line, spare = (Line(it) for it in range(3))
    voter, site = on_lines([home], light=[line])
    return voter, site, Site(2, spare.host)


def update_beside_spare(voter: Site, site: Site, spare: Site) -> Verdict:
    """The site starts while it is cut off, and gets an update. Its running spare saves another, and the line is back."""
    site.host.drop("ip daddr != 127.0.0.1")
    site.start()
    reach(lambda: site.call("GET", "/readyz")[0], "the site answers")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(put, site, "early")
        time.sleep(0.3)
        if not CONTROL:
            spare.save(b"later")
        site.host.drop()
    shown = value(voter.view(), site.number)
    unrivalled = b"early" if early.result() == 200 else b"before"
    is_wrong = shown != (unrivalled if CONTROL else b"later")
    return is_wrong, f"the update got {early.result()}, and the slot has {shown!r}"
