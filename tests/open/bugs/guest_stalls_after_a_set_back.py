"""A light site answers scans while the voters do, even if those were set back on purpose.

Steps: the voters are restored with `trust-copy` while a light site is paused. They make up the lost rounds,
and a slot gets another value at the seq that the light site holds.
Got: the light site answers no scan. See journal/bugs/guest-stalls-after-a-set-back.md.
Control: the slot goes past that seq.
"""

import shutil
import signal
from collections.abc import Sequence

from harness.fleet import PROGRAM, Site, need_running, on_loopback, start, value
from harness.steps import CONTROL, Verdict, must, need, within


def stop(sites: Sequence[Site]) -> None:
    for site in sites:
        site.process.terminate()
    for site in sites:
        site.process.wait()


def case() -> Verdict:
    *voters, guest = sites = start(on_loopback(4, light=1))
    voters[0].save(b"first")
    stop(voters)
    for site in voters:
        must("cp", "-a", "data", "backup", cwd=site.dir)
    start(voters)
    for count in range(10):
        held = voters[0].save(b"lost %d " % count * 100)["seq"]
    old = guest.view()
    guest.process.send_signal(signal.SIGSTOP)
    # An update may skip the seq, so the voters are set back until one has it.
    for _ in range(6):
        stop(voters)
        for site in voters:
            shutil.rmtree(site.dir / "data")
            must("cp", "-a", "backup", "data", cwd=site.dir)
            must(PROGRAM, "trust-copy", "--dir", site.dir)
        start(voters)
        seq = 0
        while seq < held + CONTROL:
            seq = voters[0].save(b"kept %d " % seq * 100)["seq"]
        if seq == held or CONTROL:
            break
    need(seq == held or CONTROL, "the voters use the seq again")
    for count in range(60):
        voters[1].save(b"%d" % count)
    new = voters[0].view()
    need(new["round"] > old["round"], "the voters make up the lost rounds")

    guest.process.send_signal(signal.SIGCONT)
    view = within(20, guest.scan)
    need_running(sites)
    # A wrong answer would be another bug, and must not pass for this one.
    need(not view or value(view, 0) == value(new, 0), "no lost value is shown")
    return not view, f"with seq {held}, and then {seq}, it answered: {bool(view)}"
