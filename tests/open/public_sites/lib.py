"""A small internet of network namespaces, with a node at each site.

The script's own namespace is the router in the middle. Line k joins it at 10.88.k.1, and its far end is 10.88.k.2.
That end is a public site, or a NAT router with the network 192.168.k.0/24 behind it. Site i is the namespace `s<i>`.
"""

import ctypes
import http.client
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
PORT = 11400
LAG_SOURCE = os.path.dirname(os.path.abspath(__file__)) + "/lag.c"
PROGRAM = os.path.abspath(sys.argv[1]) + "/stillframe" if len(sys.argv) > 1 else None
nodes, record, spaces, loaded = {}, [], set(), set()
# Nodes that run at another site than the one with their number.
lodgers = {}
libc = ctypes.CDLL(None, use_errno=True)


def run(case):
    """Runs `case` in namespaces of its own. It returns whether the bug showed, and what was seen."""
    if not os.environ.get("IN_OWN_NAMESPACES"):
        os.environ["IN_OWN_NAMESPACES"] = "1"
        made = (
            subprocess.run(
                ["unshare", "--net", "--mount", "true"], check=False
            ).returncode
            == 0
        )
        if not made or not PROGRAM:
            print("set-up failed: this needs root, and the folder of the programs")
            sys.exit(2)
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-u",
                *sys.argv,
            ],
        )
    folder = tempfile.mkdtemp()
    try:
        os.chdir(folder)
        sh(
            "mount -t tmpfs none /run && ip link set lo up && sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1"
        )
        sh(
            'echo "hosts: files" >nsswitch && mount --bind nsswitch /etc/nsswitch.conf && : >names && mount --bind names /etc/hosts'
        )
        is_bug, seen = case()
        code = int(bool(is_bug))
    except BaseException as error:  # noqa: BLE001
        traceback.print_exc()
        code, seen = 2, f"set-up failed: {error}"
    loaded.clear()
    kill(*nodes)
    for log in sorted(
        name for name in os.listdir(folder) if name.startswith("log") and code
    ):
        print(f"--- {log}\n" + "".join(open(log).readlines()[-6:]), end="")  # noqa: SIM115
    shutil.rmtree(folder, ignore_errors=True)
    print(seen, flush=True)
    os._exit(code)


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def sh(command, space=None, text=None):
    enter = ["nsenter", f"--net=/run/netns/{space}"] if space else []
    done = subprocess.run(
        enter + ["sh", "-ec", command],
        input=text,
        capture_output=True,
        text=True,
        check=False,
    )
    need(
        done.returncode == 0, f"{command}: {done.stdout.strip()} {done.stderr.strip()}"
    )
    return done.stdout


# The network.


def space(name):
    """Makes a namespace, or unplugs one that exists."""
    if name in spaces:
        sh("ip link del wan", name)
    else:
        sh(f"ip netns add {name} && ip -n {name} link set lo up")
        spaces.add(name)
    return name


def outer(k):
    return f"10.88.{k}.2"


def inner(k, i):
    return f"192.168.{k}.{10 + i}"


def plug(name, k):
    sh(
        f"ip link add line{k} type veth peer name wan netns {space(name)}; ip addr add 10.88.{k}.1/24 dev line{k}; ip link set line{k} up gso_max_segs 1"
    )
    sh(
        f"ip addr add {outer(k)}/24 dev wan; ip link set wan up gso_max_segs 1; ip route add default via 10.88.{k}.1",
        name,
    )


def public(i, k=None):
    """Puts site i at the end of line k, which is i unless given. Returns its address."""
    k = i if k is None else k
    plug(f"s{i}", k)
    return outer(k)


def hidden(i, k=None, keeps_ports=False):
    """Puts site i behind the NAT router `r<k>`, which forwards no port. Returns the router's outer address."""
    k = i if k is None else k
    if f"r{k}" not in spaces:
        plug(f"r{k}", k)
        sh(
            f"sysctl -qw net.ipv4.ip_forward=1; ip link add lan type bridge; ip addr add 192.168.{k}.1/24 dev lan; ip link set lan up",
            f"r{k}",
        )
        sh(
            "nft -f -",
            f"r{k}",
            f"""table ip router {{
            chain inward {{ type nat hook prerouting priority -100; }}
            chain outward {{ type nat hook postrouting priority 100; oifname "wan" masquerade {"" if keeps_ports else "random"}; }}
            chain itself {{ type filter hook input priority 0; iifname "wan" drop; }}
        }}""",
        )
    sh(
        f"ip link add to{i} type veth peer name wan netns {space(f's{i}')}; ip link set to{i} master lan up",
        f"r{k}",
    )
    sh(
        f"ip addr add {inner(k, i)}/24 dev wan; ip link set wan up gso_max_segs 1; ip route add default via 192.168.{k}.1",
        f"s{i}",
    )
    return outer(k)


def forward_port(i, k=None):
    k = i if k is None else k
    sh(
        f'nft add rule ip router inward iifname wan meta l4proto "{{ tcp, udp }}" th dport {PORT} dnat to {inner(k, i)}',
        f"r{k}",
    )


def drop(*matches):
    """The router in the middle drops, in silence, what fits any of these nft matches. With none it drops nothing."""
    rules = "".join(f"{match} drop; " for match in matches)
    sh(
        "nft -f -",
        text=f"table inet cuts\ndelete table inet cuts\ntable inet cuts {{ chain c {{ type filter hook forward priority 0; {rules}}}; }}\n",
    )


def delay(lines, ms):
    """The router in the middle holds all that comes in on these lines for so long."""
    sh(f"cc -O2 -w {LAG_SOURCE} -o lag")
    subprocess.Popen(["./lag", str(ms)])
    need(wait(lambda: "lag" in sh("ip link"), 5), "no device for the delay")
    sh("ip link set lag up txqueuelen 10000; ip route add default dev lag table 7")
    sh("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lag.rp_filter=0")
    for line in lines:
        sh(f"ip rule add iif line{line} lookup 7")


def between(a, b):
    """Matches for all that passes between two lines."""
    return f"iifname line{a} oifname line{b}", f"iifname line{b} oifname line{a}"


def names(table):
    """Gives every site these host names, each with a list of addresses."""
    with open("names", "w") as file:
        file.writelines(
            f"{address} {name}\n"
            for name, addresses in table.items()
            for address in addresses
        )


def dial(i, address, timeout):
    """A TCP connection made at site i."""
    home, there = (
        os.open("/proc/thread-self/ns/net", os.O_RDONLY),
        os.open(f"/run/netns/s{i}", os.O_RDONLY),
    )
    try:
        need(libc.setns(there, 0) == 0, "setns failed")
        return socket.create_connection(address, timeout)
    finally:
        libc.setns(home, 0), os.close(home), os.close(there)


def can_dial(i, host):
    try:
        dial(i, (host, PORT), 2).close()
        return True
    except OSError:
        return False


# The nodes.


def init(hosts, regions=None):
    rows = [
        f"{host},{regions[i] if regions else 'default'}\n"
        for i, host in enumerate(hosts)
    ]
    with open("hosts.csv", "w") as file:
        file.writelines(["host,region\n"] + rows)
    sh(f"{PROGRAM} init --hosts hosts.csv --dir fleet")


def roster(command, at=0):
    """Runs `stillframe roster` at a site, on the operator's files."""
    return sh(
        f"cd fleet; STILLFRAME_NODE=http://127.0.0.1:{7400 + at} {PROGRAM} roster {command}",
        f"s{at}",
    )


def start(*sites, settings=()):
    for i in sites:
        command = [
            "nsenter",
            f"--net=/run/netns/s{lodgers.get(i, i)}",
            PROGRAM,
            "node",
            "--dir",
            f"fleet/node-{i}",
        ]
        command += [
            word
            for setting in (f"api.listen=127.0.0.1:{7400 + i}", *settings)
            for word in ("--set", setting)
        ]
        nodes[i] = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stderr=open(f"log{i}", "a"),  # noqa: SIM115
            env={**os.environ, "RESOLV_MULTI": "on"},
        )


def kill(*sites):
    for i in sites:
        loaded.discard(i)
        nodes[i].kill()
        nodes.pop(i).wait()


def call(i, path, body=None):
    """The status, which is 0 for no answer, and the body."""
    connection = http.client.HTTPConnection("127.0.0.1")
    try:
        connection.sock = dial(lodgers.get(i, i), ("127.0.0.1", 7400 + i), 20)
        connection.request("GET" if body is None else "PUT", path, body)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        connection.close()


def status(i):
    return json.loads(call(i, "/v1/status")[1])


def views(*sites):
    """What each site's status says of the fleet, in short."""
    found = [(i, status(i)) for i in sites]
    return "; ".join(
        f"site {i}: ready {it['ready']}, hidden {it['hidden']}, unheard {it['unheard']}, margin {it['margin']}"
        for i, it in found
    )


def wait(condition, seconds):
    """How long it took to hold, or None."""
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > seconds:
            return None
        time.sleep(0.1)
    return time.monotonic() - began + 1e-9


def is_ready(*sites):
    return all(call(i, "/readyz")[0] == 200 for i in sites)


def serve(*sites, settle=6):
    """Waits until the sites are ready and have had time to find out what they are. An update and a scan must then work at each."""
    need(wait(lambda: is_ready(*sites), 40), "the fleet did not become ready")
    time.sleep(settle)
    for i in sites:
        need(
            any(
                call(i, "/v1/slot", os.urandom(2048))[0]
                == 200
                == call(i, "/v1/scan")[0]
                for _ in range(3)
            ),
            f"site {i} did not serve at first",
        )


def load(*sites):
    """From now on each site has one client that updates, with 2 KB, and one that scans. Each waits for the default 5 s at most."""

    def client(i, kind, path):
        while nodes.get(i) is node[i] and i in loaded:
            began = time.monotonic()
            code = call(i, path, os.urandom(2048) if kind == "updates" else None)[0]
            record.append((began, time.monotonic(), i, kind, code))
            time.sleep(0.3)

    node = dict(nodes)
    for i in set(sites) - loaded:
        loaded.add(i)
        for job in ("updates", "/v1/slot"), ("scans", "/v1/scan"):
            threading.Thread(target=client, args=(i, *job), daemon=True).start()


def watch(sites, seconds, grace=0):
    """Loads the sites, and judges what begins after `grace` and ends in the `seconds` that follow. Returns the failures and a sentence."""
    load(*sites)
    time.sleep(grace)
    since = time.monotonic()
    time.sleep(seconds)
    seen = [it for it in record if it[0] >= since and it[2] in sites]
    need(
        all(nodes[i].poll() is None for i in sites)
        and {it[2] for it in seen} == set(sites),
        "a node ended, or a client got no answer",
    )
    failed = [it for it in seen if it[4] != 200]
    counts = [
        f"{sum(it[3] == kind for it in failed)} of {sum(it[3] == kind for it in seen)} {kind}"
        for kind in ("updates", "scans")
    ]
    where = (
        f" (at sites {sorted({it[2] for it in failed})})"
        if failed
        else f" (longest {max(it[1] - it[0] for it in seen):.1f} s)"
    )
    return len(failed), f"{' and '.join(counts)} failed{where}"
