"""A dead public site can be retired while another stays, however far that is.

Steps: five sites are 400 ms apart, and two of them are public. One of those dies, and is retired by way of the other.
Got: the node asks its peers to dial it so often that no handshake ends, and refuses the change.
Control: the sites are 20 ms apart.
"""

from harness.fleet import on_lines, roster, sign, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    lines = [Line(it, it >= 2) for it in range(5)]
    first, dead, *_ = start(on_lines(lines))
    reach(lambda: first.status()["hidden"] == [2, 3, 4], "the hidden sites are known")
    dead.kill()
    delay(lines, 20 if CONTROL else 400)
    reach(first.serves, "the fleet serves")
    sign("retire", 1)
    done = roster("submit", "--timeout-ms", 60000, at=first)
    is_refused = "answers a call" in done.stderr
    if not is_refused:
        reach(
            lambda: roster("submit", "--timeout-ms", 60000, at=first).returncode == 0,
            "it is taken",
        )
    return is_refused, f"submit said: {done.stdout}{done.stderr}"
