"""Operations finish whatever the delay, if their timeout allows.

Steps: four sites start on round trips of 5 s.
Got: no update finishes within a minute.
Control: the round trips take 0.6 s.
"""

from harness.fleet import need_running, on_lines
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    delay(lines, 300 if CONTROL else 2500)
    sites = on_lines(lines)
    for site in sites:
        site.start()
    reach(sites[0].status, "the node answers")
    is_saved = bool(sites[0].ask("PUT", "/v1/slot?timeout_ms=60000", b"first"))
    need_running(sites)
    return not is_saved, f"an update finished within a minute: {is_saved}"
