"""Cases in which a copy of a site's folder runs in its place."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, start, value
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach


def put(site: Site, text: str) -> int:
    return site.call("PUT", "/v1/slot?timeout_ms=60000", text.encode())[0]


def early_update(
    is_light: bool,
    peers_restart: bool = False,
    has_written: bool = True,
    update: Callable[[Site, str], int] = put,
) -> Verdict:
    """Site 3 gets an update before it has ever caught up, and its standby then saves another."""
    *lines, spare = (Line(it) for it in range(5))
    sites = on_lines(lines[:3], light=lines[3:]) if is_light else on_lines(lines)
    original, standby = sites[3], Site(4, spare.host)
    start(sites)
    if has_written:
        original.save(b"before")
        update(original, "before")
    original.kill()
    shutil.copytree(original.dir, standby.dir)
    original.host.drop("ip daddr != 127.0.0.1")
    original.start()
    reach(original.status, "the original answers")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(update, original, "early")
        if not CONTROL:
            standby.start()
            standby.save(b"later")
            standby.kill()
        if peers_restart:
            for peer in sites[:3]:
                peer.kill()
            start(sites[:3])
        original.host.drop()
    shown = value(sites[0].view(), 3)
    is_wrong = shown != (b"early" if CONTROL else b"later")
    return is_wrong, f"the update got {early.result()}, and the slot has {shown!r}"
