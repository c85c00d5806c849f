"""A fleet that has been set back behind a light site's note."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from harness.fleet import PROGRAM, Site, kill, start, value
from harness.standbys import light_pair, put
from harness.steps import Verdict, must, reach


def set_back() -> tuple[Site, Site, Site]:
    """Loses 40 of the site's values in a restore. Returns the voter and the spare, which run, and the site."""
    voter, site, spare = light_pair()
    shutil.copytree(site.dir, spare.dir)
    both = start([voter, site])
    site.save(b"first")
    kill(both)
    for it in both:
        must("cp", "-a", "data", "backup", cwd=it.dir)
    start(both)
    for count in range(40):
        site.save(b"lost %d" % count)
    kill(both)
    for it in both:
        shutil.rmtree(it.dir / "data")
        must("cp", "-a", "backup", "data", cwd=it.dir)
    must(PROGRAM, "trust-copy", "--dir", voter.dir)
    start([voter, spare])[1].save(b"before")
    return voter, site, spare


def update_while(meanwhile: Callable[[Site], object]) -> Verdict:
    """The site starts cut off and gets an update. The spare saves a later value, and the voter does `meanwhile`."""
    voter, site, spare = set_back()
    site.host.drop("ip daddr != 127.0.0.1")
    site.start()
    reach(lambda: site.call("GET", "/readyz")[0], "the site answers")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(put, site, "early")
        sleep(0.3)
        spare.save(b"later")
        meanwhile(voter)
        site.host.drop()
    shown = value(voter.view(), site.number)
    return (
        shown != b"later",
        f"the update got {early.result()}, and the slot has {shown!r}",
    )
