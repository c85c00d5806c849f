"""A change of the roster keeps a site that the others can dial.

Steps: the firewalls of three sites of four close to new connections. The operator retires the fourth, by way of one of the three.
Got: the three still pass for public, so the change is taken.
Control: the firewalls stay open, and the change must be taken.
"""

from harness.fleet import on_lines, roster, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach

FIREWALL = """table ip firewall {
    chain inward { type filter hook input priority 0; iifname "wan" tcp flags syn / syn,ack drop; }
}"""


def case() -> Verdict:
    first, *others = start(on_lines([Line(it) for it in range(4)]))
    reach(lambda: all(it.serves() for it in [first, *others]), "every site serves")
    sign("retire", 0)
    if CONTROL:
        submit(first)
        return False, "the change was taken"
    for site in others:
        site.host.filter(FIREWALL)

    def is_decided() -> bool:
        done = roster("submit", at=others[0])
        return bool(others[0].status()["retired"]) or "add a public site" in done.stderr

    reach(is_decided, "the change is taken or refused")
    retired = others[0].status()["retired"]
    if not retired:
        # With only the asked site open again, no call but a peer's can show that.
        others[0].host.filter("delete table ip firewall")
        submit(others[0])
    return bool(retired), f"retired behind closed firewalls: {retired}"
