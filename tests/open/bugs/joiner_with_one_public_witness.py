"""A fleet outlasts the death of one site, also while a site that it has added has yet to learn of that.

Steps: two of four sites are public. They add a fifth that has run `join`, and a public one dies before the new roster has a certificate.
Got: the fifth waits for a second voter to show it the roster, and can dial none.
Control: all four are public.
"""

import time
from pathlib import Path

from harness.fleet import (
    PEER_PORT,
    PROGRAM,
    ROSTER,
    Site,
    need_running,
    on_lines,
    sign,
    start,
    submit,
)
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, background, must, within


def case() -> Verdict:
    lines = [Line(it, it in (2, 3) and not CONTROL) for it in range(5)]
    first, victim, *rest = start(on_lines(lines[:4]))
    for site in rest:
        site.save(b"it has found a relay")
    delay(lines, 100)
    new = Site(4, lines[4].host)
    must(PROGRAM, "join", "--dir", new.dir, ROSTER)
    address = f"--address={lines[4].address}:{PEER_PORT}"
    sign("add", "--key", new.dir / "public.key", address)
    background(submit, first)
    while "under another roster" not in Path(f"{victim.dir.name}.log").read_text():
        time.sleep(0.005)
    victim.kill()
    new.start()
    serves = within(60, first.serves)
    need_running([first, *rest, new])
    return not serves, f"the fleet served within 60 s: {serves}"
