"""A small internet of network namespaces.

The script's own namespace is the router in the middle. Line k joins it at 10.88.k.1, and its far end is 10.88.k.2.
That end is a public host, or a NAT router with a hidden host behind it.
"""

import ctypes
import socket
from collections.abc import Iterable
from pathlib import Path

from harness.steps import each, must, need, reach, spawn

NAT_RULES = """table ip router {
    chain inward { type nat hook prerouting priority -100; }
    chain outward { type nat hook postrouting priority 100; oifname "wan" masquerade random; }
    chain itself { type filter hook input priority 0; iifname "wan" drop; }
}"""


class Space:
    """A network namespace. The one with no name is the script's own."""

    def __init__(self, name: str = "") -> None:
        self.name, self.file = name, f"/run/netns/{name}"
        self.enter = ["nsenter", f"--net={self.file}"] if name else []
        if name:
            must("ip", "netns", "add", name)
            self.shell("ip link set lo up")

    def shell(self, *lines: str) -> str:
        return must(*self.enter, "sh", "-ec", "\n".join(lines))

    def filter(self, rules: str) -> None:
        must(*self.enter, "nft", "-f", "-", input=rules + "\n")

    def drop(self, *matches: str) -> None:
        """From now on, drops just what is sent here and fits one of these matches of nftables."""
        rules = "".join(f"{it} drop; " for it in matches)
        self.filter(
            "table ip drops; delete table ip drops\n"
            f"table ip drops {{ chain sent {{ type filter hook output priority 0; {rules}}}; }}"
        )

    def route_for(self, far: "Space", device: str, network: str) -> None:
        """Lays a line from `device`, at `network`.1, to the far end's `wan`, at `network`.2."""
        self.shell(
            "echo 1 >/proc/sys/net/ipv4/ip_forward",
            f"ip link add {device} type veth peer name wan netns {far.name}",
            f"ip addr add {network}.1/24 dev {device}",
            f"ip link set {device} up gso_max_segs 1",
        )
        far.shell(
            f"ip addr add {network}.2/24 dev wan",
            "ip link set wan up gso_max_segs 1",
            f"ip route add default via {network}.1",
        )

    def new_socket(self) -> socket.socket:
        def make(path: str) -> socket.socket:
            with open(path) as file:
                need(ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "setns works")
            return socket.socket()

        # A socket stays in the namespace of the thread that made it.
        return each(make, [self.file])[0] if self.name else socket.socket()


MIDDLE = Space()


class Line:
    """A line from the middle to one host."""

    def __init__(self, number: int, is_hidden: bool = False) -> None:
        self.device, self.address = f"line{number}", f"10.88.{number}.2"
        self.host = Space(f"host{number}")
        end = Space(f"nat{number}") if is_hidden else self.host
        MIDDLE.route_for(end, self.device, f"10.88.{number}")
        if is_hidden:
            end.route_for(self.host, "lan", f"192.168.{number}")
            end.filter(NAT_RULES)

    def limit_uplink(self, kbit: int, queue_ms: int = 400) -> None:
        self.host.shell(shaping("wan", kbit, queue_ms))

    def free_uplink(self) -> None:
        self.host.shell("tc qdisc del dev wan root")

    def limit(self, kbit: int, queue_ms: int = 400) -> None:
        self.limit_uplink(kbit, queue_ms)
        MIDDLE.shell(shaping(self.device, kbit, queue_ms))


def shaping(device: str, kbit: int, queue_ms: int) -> str:
    return f"tc qdisc replace dev {device} root tbf rate {kbit}kbit burst 4kb latency {queue_ms}ms"


def delay(lines: Iterable[Line], ms: int) -> None:
    """Has the middle hold all that comes in on these lines for so long. A script may call it once."""
    must("cc", "-O2", "-w", Path(__file__).with_name("lag.c"), "-o", "lag")
    spawn("lag", "./lag", ms)
    reach(lambda: "lag" in MIDDLE.shell("ip link"), "the delay has its device")
    MIDDLE.shell(
        "ip link set lag up txqueuelen 10000",
        "ip route add default dev lag table 7",
        "cd /proc/sys/net/ipv4/conf",
        "echo 0 | tee */rp_filter",
        *(f"ip rule add iif {it.device} lookup 7" for it in lines),
    )
