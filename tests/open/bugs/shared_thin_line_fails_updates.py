"""A quorum serves within the default timeout over a thin line that it keeps full.

Steps: one of seven sites is down, and three share 600 kbit/s with hardly any queue. All write 2 KB, and scan.
Got: some updates time out.
See journal/bugs/thin-line-carries-twice.md.
Control: the line has 60 Mbit/s.
"""

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, MissedRace, Verdict, run


def case() -> Verdict:
    lines = [Line(it) for it in range(7)]
    dead, *left = start(on_lines(lines))
    kbit = 60_000 if CONTROL else 600
    MIDDLE.shell(*(f"tc qdisc add dev {it.device} clsact" for it in lines[4:]))
    for way in "ingress", "egress":
        if run("ip", "link", "add", way, "up", "type", "ifb").returncode != 0:
            raise MissedRace("the kernel has no device for a shared line")
        MIDDLE.shell(
            f"tc qdisc add dev {way} root tbf rate {kbit}kbit burst 4kb limit 1600"
        )
        for line in lines[4:]:
            MIDDLE.shell(
                f"tc filter add dev {line.device} {way} u32 match u32 0 0 "
                f"action mirred egress redirect dev {way}",
            )
    dead.kill()
    load = Load(left)
    failed = load.failures(left, after=0, seconds=30)
    need_running(left)
    return bool(failed), f"{len(failed)} of {len(load.calls)} calls failed"
