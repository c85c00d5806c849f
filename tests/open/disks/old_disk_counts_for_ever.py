#!/usr/bin/env python3
"""A node that comes back on an old disk catches up before it votes, and is no fault once it is ready.

Four sites, f = 1. Site `old` is backed up. Site `owner` sends an update, and it and `old` vote for it. The other two
stop at the write of their votes, which fails (by strace). `owner` loses its link, and `old` its power.
`old` is restored from the backup. The three start, become ready and save ten updates. So far one was faulty.
Only then does `liar` turn (`stillframe-liar --lie sign-anything`), in touch with `owner` alone. Then all is healed.
Expected: if `owner` acknowledges its update, every later scan has it.
Got: it does, on the vote that `old` forgot, and no later scan has it. CONTROL=1 leaves `old` its own disk.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(4)
LIAR = "stillframe-liar", "--lie", "sign-anything", "--liars", "1"


def case(fleet):
    fleet.create(4)
    cast = subprocess.check_output(
        [PROGRAMS / LIAR[0], *LIAR[1:], "--print-liars", "--dir", fleet.folder(0)],
        text=True,
    )
    liar = int(cast.strip())
    old, owner, other = [node for node in NODES if node != liar]
    failing = {node: fleet.folder(node).resolve() / "failing" for node in (liar, other)}
    for node, path in failing.items():
        # Writes to the log fail once `data/` has that name.
        inject = (
            "-e",
            "trace=pwrite64",
            "-e",
            "inject=pwrite64:error=EIO",
            "-P",
            path / "log",
        )
        fleet.start(
            node, under=("strace", "-D", "-f", "-qq", "-o", "/dev/null", *inject)
        )
    fleet.start(old, owner)
    fleet.ready(*NODES)
    for node in NODES:
        fleet.write(node, b"nothing sold")
    time.sleep(2)
    backup = shutil.copytree(fleet.data(old), fleet.root / "backup")
    for node, path in failing.items():
        fleet.data(node).rename(path)
    sale = ThreadPoolExecutor().submit(update, owner, b"sold 1 MW", 120)
    need(
        until(
            lambda: all(
                fleet.running[node].poll() is not None for node in (liar, other)
            ),
            10,
        ),
        "no write came",
    )
    time.sleep(1)
    need(not sale.done(), "the update ended too soon")
    need(
        (backup / "log").read_bytes() != (fleet.data(old) / "log").read_bytes(),
        "`old` did not vote",
    )
    fleet.cut([owner], [old, liar, other])
    fleet.kill(old, liar, other)
    for node, path in failing.items():
        path.rename(fleet.data(node))
    if not CONTROL:
        fleet.lose_data(old)
        shutil.copytree(backup, fleet.data(old))
    fleet.start(old, liar, other)
    if not until(lambda: all(map(is_ready, (old, liar, other))), 30):
        need(not CONTROL, "the three did not come back")
        return False, "the restored node was not ready in 30 s without the fourth"
    for at in range(10):
        fleet.write(old, b"reading %d" % at)
    print("the restored node says:", call(old, "GET", "/v1/status")[1].get("summary"))

    fleet.kill(liar)
    kept = fleet.data(liar).rename(fleet.root / "kept")
    fleet.cut([owner, liar], [old, other])
    fleet.start(liar, command=LIAR)
    need(fleet.listens(liar), "the liar did not start")
    update(liar, b"its lies begin with a client's first update", 0.1)
    seq = until(sale.done, 20) and sale.result()
    fleet.kill(liar)
    fleet.lose_data(liar)
    kept.rename(fleet.data(liar))
    fleet.start(liar)
    fleet.cut()
    seq = seq or until(sale.done, 20) and sale.result()
    views = [
        need(until(lambda: scan(node), 30), f"no scan at node {node}")  # noqa: B023
        for node in (old, other, owner)
    ]
    lacking = sum(seqs(view)[owner] < (seq or 0) for view in views)
    return lacking, (
        f"node {owner} acknowledged b'sold 1 MW' at seq {seq}; {lacking} of 3 later scans at correct nodes lack it, "
        f"and the last has {values(views[-1])[owner]} at seq {seqs(views[-1])[owner]}"
    )


main(case)
