"""An observer that waits to be admitted asks again as rarely as a light site does.

Steps: a change that admits an observer and a light site is signed, and not submitted. Both start, 400 ms from the voters.
A client scans at each now and then.
Got: the observer dialled about twice as often. See journal/bugs/waiting-observer-dials-too-often.md.
Control: both are light sites.
"""

import time

from harness.fleet import PROGRAM, Site, need_running, on_lines, sign, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, background, must, reach

COUNTER = 'table ip dials { chain sent { type filter hook output priority 0; oifname "wan" tcp flags syn counter; }; }'


def dials(site: Site) -> int:
    return int(
        site.host.shell("nft list table ip dials").split("packets ")[1].split()[0]
    )


def keep_scanning(site: Site) -> None:
    while site.runs():
        time.sleep(10)
        site.scan()


def case() -> Verdict:
    lines = [Line(it) for it in range(6)]
    delay(lines[4:], 400)
    start(on_lines(lines[:4]))
    guests = [Site(it, lines[it].host) for it in (4, 5)]
    for site, role in zip(guests, ["--light", "--light" if CONTROL else "--observer"]):
        must(PROGRAM, "keygen", "--dir", site.dir)
        sign("admit", role, site.dir / "public.key")
    for site in guests:
        site.host.filter(COUNTER)
        site.give_roster()
        site.start()
        background(keep_scanning, site)

    # The light site is the clock, so a busy machine slows both alike. Its first dials come in a burst.
    def counts_at(count: int) -> list[int]:
        reach(lambda: dials(guests[0]) >= count, "the light site keeps asking")
        return [dials(it) for it in guests]

    before, after = counts_at(14), counts_at(22)
    need_running(guests)
    light, observer = (new - old for new, old in zip(after, before))
    return observer > light * 1.5, f"{observer} dials, against a light site's {light}"
