"""An opening that its client has given up does not stop the running writer.

Steps: an opening with `keep` arrives after a step that began later. The writer's next step may take 1 s.
Got: it times out. See journal/bugs/takeover-starves.md.
Control: the opening never arrives.
"""

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need


def case() -> Verdict:
    [site] = start(on_loopback(1))

    def stamped(writer: int, step: int) -> str:
        ticket = site.ask("POST", "/v1/ticket")["ticket"]
        return f"/v1/slot?stamp={writer}.{step}&ticket={ticket}"

    site.view()
    writer = site.ask("PUT", stamped(0, 0), b"opens")["seq"]
    seq = site.ask("PUT", stamped(writer, 1), b"first")["seq"]
    late = stamped(seq, 0) + "&keep=true"
    need(site.ask("PUT", stamped(writer, 2), b"second"), "the writer writes")
    if not CONTROL:
        site.call("PUT", late, b"late")
    status, answer = site.call("PUT", stamped(writer, 3) + "&timeout_ms=1000", b"next")
    return status != 200, f"the next step got {status} {answer[:60]!r}"
