"""A node that has no standby saves an update that waits for it to catch up, and blames no other process.

Steps: under wire version 8, a voter's link becomes thin, so it leaves the rounds. It saves a value, and is restarted
on its intact disk during a short outage of its line. An update with a long timeout waits there.
Control: its link is never thin.
"""

import time
from pathlib import Path

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import Line
from harness.standbys import switch
from harness.steps import CONTROL, Verdict, background, reach

UPDATE = "/v1/slot?timeout_ms=60000"


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    sites = *others, thin = start(on_lines(lines))
    switch(8, others[0])
    thin.save(b"first")
    load = Load(others, value_bytes=8000, pause=0.05, kinds=["updates"])
    if not CONTROL:
        lines[-1].limit(300)
        reach((thin.dir / "data/away").exists, "the voter leaves the rounds")
    load.value_bytes = 2000
    time.sleep(3)
    for _ in range(3):
        reach(lambda: thin.ask("PUT", UPDATE, b"second"), "it saves a value")
    thin.kill()
    load.value_bytes, load.pause = 10, 1
    thin.host.drop("ip daddr != 127.0.0.1")
    thin.start()
    reach(thin.status, "it listens")
    background(lambda: (time.sleep(5), thin.host.drop()))
    status, answer = thin.call("PUT", UPDATE, b"third")
    need_running(sites)
    blames = "another process" in Path(f"{thin.dir.name}.log").read_text()
    return (
        status != 200 or blames,
        f"{status} {answer!r}. Its log blames another process: {blames}",
    )
