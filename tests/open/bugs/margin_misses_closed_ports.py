"""The margin is how many more voters can fail.

Steps: four of seven voters are behind NAT. After 45 quiet seconds, two public ones close their ports to new connections.
Got: the margin is still 2 after 45 s more. See journal/bugs/margin-misses-closed-ports.md.
Control: they close them at once, while tests of the ports are still frequent.
"""

import errno
import time

from harness.fleet import PEER_PORT, need_running, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, need, reach, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it >= 3) for it in range(7)]
    sites = start(on_lines(lines))
    sites[0].save(b"first")
    time.sleep(8 if CONTROL else 45)
    reach(lambda: sites[0].status().get("margin") == 2, "the margin is 2")
    for line in lines[1:3]:
        line.host.drop("oifname wan tcp flags & (syn | ack) == syn | ack")
    with sites[0].host.new_socket() as probe:
        probe.settimeout(1)
        error = probe.connect_ex((lines[1].address, PEER_PORT))
        need(error == errno.EAGAIN, "a dial gets no answer")
    has_fallen = within(45, lambda: sites[0].status()["margin"] < 2)
    need_running(sites)
    return not has_fallen, f"the margin fell within 45 s: {has_fallen}"
