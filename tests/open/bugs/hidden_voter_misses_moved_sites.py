"""A node that was off learns of changes from any member.

Steps: a voter behind NAT is off while both public sites move to other ports. Three more hidden ones stay where they are.
Got: it can dial nobody that it knows, and nobody can dial it.
Control: only one public site moves.
"""

from harness.fleet import need_running, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it >= 2) for it in range(6)]
    sites = start(on_lines(lines))
    late = sites[-1]
    late.kill()
    for slot in range(1 if CONTROL else 2):
        sign("move", slot, f"--address={lines[slot].address}:23000")
        submit(sites[1 - slot])
        sites[slot].kill()
        sites[slot].give_roster()
        start([sites[slot]])[0].save(b"moved")
    late.start()
    serves = within(20, late.serves)
    need_running(sites)
    return not serves, f"the hidden voter served within 20 s: {serves}"
