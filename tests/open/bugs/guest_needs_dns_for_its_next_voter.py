"""A light site goes on if its gateway dies while DNS is down.

Steps: four voters have host names. The names stop resolving, and the one voter that the light site has dialled is killed.
Got: it found no other voter.
Control: the names go on resolving.
"""

import re
from pathlib import Path

from harness.fleet import Site, init, need_running, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, must, reach, within


def case() -> Verdict:
    *lines, far = [Line(it) for it in range(5)]
    hosts = Path("hosts")
    hosts.write_text("".join(f"{it.address} {it.device}\n" for it in lines))
    Path("nsswitch.conf").write_text("hosts: files\n")
    for name in "hosts", "nsswitch.conf":
        must("mount", "--bind", name, f"/etc/{name}")
    Path("voters.csv").write_text("host\n" + "".join(f"{it.device}\n" for it in lines))
    Path("light.csv").write_text(f"host\n{far.address}\n")
    init("--hosts=voters.csv", "--light-hosts=light.csv")
    voters = start([Site(at, it.host) for at, it in enumerate(lines)])
    [light] = start([Site(4, far.host)])
    reach((light.dir / "data/addresses").exists, "the light site has saved addresses")
    if not CONTROL:
        hosts.write_text("")
    sockets = far.host.shell("ss -Htn state established")
    gateway = voters[int(re.findall(r"10\.88\.([0-3])\.2", sockets)[0])]
    gateway.kill()
    serves = within(60, light.serves)
    need_running([light, *(it for it in voters if it is not gateway)])
    return not serves, f"it serves without voter {gateway.number}: {serves}"
