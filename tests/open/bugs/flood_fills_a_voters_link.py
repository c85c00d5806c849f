"""A correct voter serves, whatever f liars send it.

Steps: one of four voters has a link of 1 Mbit/s. Another's host sends it twenty times that in datagrams. The victim's
firewall drops them all as they arrive, which is the most that any node could do.
Got: its calls time out. See journal/bugs/floods-by-a-member.md.
Control: there is no flood.
"""

import sys

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import Line
from harness.steps import CONTROL, MissedRace, Verdict, need, spawn

FLOOD = """
import socket, sys, time
while True:
    # On one machine, a single socket would wait for the link's queue.
    line = socket.socket(type=socket.SOCK_DGRAM)
    for size in 1200, 1200, 300, 100, 20, 20:
        line.sendto(bytes(size), (sys.argv[1], int(sys.argv[2])))
    time.sleep(0.001)
"""


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    *correct, liar = start(on_lines(lines))
    victim, address = correct[0], lines[0].address
    liar.kill()
    lines[0].limit(1000)
    rule = f"type filter hook input priority 0; ip saddr {lines[3].address} drop;"
    victim.host.filter(f"table ip wall {{ chain arrived {{ {rule} }}; }}")
    victim.save(b"without the liar")
    load = Load(correct)
    if load.failures([victim], after=0, seconds=3):
        raise MissedRace("calls failed with no flood")
    program = sys.executable, "-c", FLOOD, address, victim.peer_port
    flood = None if CONTROL else spawn("flood", *liar.host.enter, *program)
    failed = load.failures([victim], after=0, seconds=12)
    need(flood is None or flood.poll() is None, "the flood still runs")
    need_running(correct)
    return bool(failed), f"{len(failed)} calls failed at the flooded voter"
