"""A site whose round trips take 3 s finishes its updates, given time.

Steps: one of four sites is that far from the rest. It saves a value, with a timeout of a minute.
Got: none of its dials ever connected, so no update finished.
See journal/bugs/far-site-never-connects.md.
Control: the round trips take 1 s.
"""

from harness.fleet import need_running, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    delay(lines[3:], 1000 if CONTROL else 3000)
    near, *_, far = sites = start(on_lines(lines))
    near.save(b"near" * 500)
    path = "/v1/slot?timeout_ms=60000"
    saved = within(90, lambda: far.ask("PUT", path, b"far" * 500))
    need_running(sites)
    return not saved, f"the far site's update gave {saved}"
