"""An update whose ticket is lower than a saved one's is superseded, unless another process has written.

Steps: a voter starts on a backup from before its last start, and issues a ticket before it has caught up.
It saves a value, and is then sent an update with that ticket.
It got 409 `stale_ticket`, since it takes its own last process for a standby. See journal/takes-under-test.md.
Control: it starts on its own disk.
"""

import shutil

from harness.fleet import on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, need, reach


def case() -> Verdict:
    site = start(on_lines([Line(it) for it in range(4)]))[3]
    site.save(b"first")
    site.kill()
    shutil.copytree(site.dir / "data", "backup")
    start([site])[0].save(b"second")
    site.kill()
    if not CONTROL:
        shutil.rmtree(site.dir / "data")
        shutil.copytree("backup", site.dir / "data")
    site.host.drop("ip daddr != 127.0.0.1")
    site.start()
    ticket = reach(lambda: site.ask("POST", "/v1/ticket"), "it issues a ticket")
    site.host.drop()
    site.view()
    site.save(b"third")
    status, _ = site.call("PUT", f"/v1/slot?ticket={ticket['ticket']}", b"late")
    need(status in (200, 409), "the update is answered")
    return status == 409, f"the update got {status}"
