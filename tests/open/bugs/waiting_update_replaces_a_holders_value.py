"""An update does not undo one that was begun later, whatever the past of its node's folder.

Steps: a site starts while it is cut off, and gets an update with a long timeout. Its spare then saves a value and
goes on running, and the line comes back. Each past has a light site of its own, and a follower.
See journal/bugs/note-hides-spares-value.md.
Control: the spares save no more, and each update must be saved unless its folder is new.
"""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from harness.fleet import Site, on_lines, sign, start, submit, value
from harness.network import Line
from harness.standbys import put
from harness.steps import CONTROL, Verdict, each, reach


def ran_idle_beside_the_holder(site: Site, spare: Site) -> None:
    shutil.copytree(site.dir, spare.dir)
    start([spare])[0].save(b"before")
    start([site])[0].view()
    site.view()
    time.sleep(0.5)
    site.kill()


def was_copied_from_the_holder(site: Site, spare: Site) -> None:
    shutil.move(site.dir, spare.dir)
    start([spare])[0].save(b"before")
    time.sleep(0.5)
    shutil.copytree(spare.dir, site.dir)


def is_new(site: Site, spare: Site) -> None:
    shutil.copytree(site.dir, spare.dir)
    start([spare])[0].save(b"before")


def held_the_slot(site: Site, spare: Site) -> None:
    """Only the later change of the roster hides the spare's take."""
    shutil.copytree(site.dir, spare.dir)
    start([site])[0].save(b"before")
    time.sleep(0.5)
    site.kill()
    start([spare])


@dataclass
class Pair:
    past: Callable[[Site, Site], None]
    site: Site
    spare: Site


def case() -> Verdict:
    pasts = (
        ran_idle_beside_the_holder,
        was_copied_from_the_holder,
        is_new,
        held_the_slot,
    )
    count = 2 * len(pasts)
    home, *lines = (Line(it) for it in range(1 + 2 * count))
    rows = "\n".join(it.address for it in lines[: len(pasts)])
    Path("followers.csv").write_text(f"host\n{rows}")
    light = lines[len(pasts) : count]
    voter, *_ = on_lines([home], "--follower-hosts=followers.csv", light=light)
    sites = [Site(at, it.host) for at, it in enumerate(lines, 1)]
    pairs = [Pair(*it) for it in zip(2 * pasts, sites[:count], sites[count:])]
    start([voter])
    each(lambda it: it.past(it.site, it.spare), pairs)
    for pair in pairs:
        pair.site.host.drop("ip daddr != 127.0.0.1")
        pair.site.start()
    reach(lambda: all(it.site.call("GET", "/readyz")[0] for it in pairs), "they answer")
    last = [it for it in pairs if it.past == held_the_slot]
    with ThreadPoolExecutor(count) as threads:
        early = [threads.submit(put, it.site, "early") for it in pairs]
        time.sleep(4)
        if not CONTROL:
            each(lambda it: it.spare.save(b"later"), pairs)
        each(lambda it: it.site.host.drop(), [it for it in pairs if it not in last])
        wait(update for pair, update in zip(pairs, early) if pair not in last)
        sign("label", 0, "kind=voter")
        submit(voter)
        each(lambda it: it.site.host.drop(), last)
    view, wrong = voter.view(), []
    for pair, update in zip(pairs, early):
        shown = value(view, pair.site.number)
        kept = b"before" if pair.past == is_new else b"early"
        if shown != (kept if CONTROL else b"later"):
            name = f"site {pair.site.number} {pair.past.__name__}"
            wrong.append(f"{name}: got {update.result()}, and has {shown!r}")
    return bool(wrong), "; ".join(wrong) or "each slot has the right value"
