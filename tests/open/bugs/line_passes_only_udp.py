"""A site that can reach all others serves its clients.

Steps: of four sites, one has a line that drops all TCP. It writes.
Got: its update times out, since values travel only by TCP.
See journal/bugs/line-passes-only-udp.md.
Control: the line passes TCP.
"""

from harness.fleet import need_running, on_lines, start
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    first, *_, last = sites = start(on_lines(lines))
    if not CONTROL:
        MIDDLE.shell(
            *(
                f"ip rule add {way} {lines[-1].address} ipproto 6 blackhole"
                for way in ("from", "to")
            )
        )
    first.save(b"elsewhere")
    is_saved = last.update(b"here")
    need_running(sites)
    return not is_saved, f"its update was acknowledged: {is_saved}"
