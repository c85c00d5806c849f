#!/usr/bin/env python3
"""A node on an old disk is ready at once if the roster changes, so a later liar still has an update acknowledged and lost.

R17 in docs/protocol.md has such a node wait 6 s, since an owner trusts any certificate for 5 s.
Four sites, f = 1. Site `old` has a backup that holds a submitted change. `owner` and `old` vote for an update, and the
other two stop at the write of their votes (by strace). `owner` loses its link, and `old` is restored. The three start,
put the change in force and are ready within 3 s. Only then does `liar` turn, and give `owner` the third vote.
Cause: `ready_at` is in `Restart` (crates/core/src/restart.rs), which begins anew with each roster.
CONTROL=1: the backup holds no change.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(4)
LIAR = "stillframe-liar", "--lie", "sign-anything", "--liars", "1"


def start_frail(fleet, *nodes):
    """Writes to the log fail once `data/` is named `failing`."""
    for node in nodes:
        log = fleet.folder(node).resolve() / "failing/log"
        inject = "-e", "trace=pwrite64", "-e", "inject=pwrite64:error=EIO", "-P", log
        strace = "strace", "-D", "-f", "-qq", "-o", "/dev/null"
        fleet.start(node, under=(*strace, *inject))


def fail_at(fleet, nodes, act):
    """Those nodes stop at the first write that `act` brings."""
    for node in nodes:
        fleet.data(node).rename(fleet.folder(node) / "failing")
    pending = ThreadPoolExecutor().submit(act)
    have_stopped = lambda: all(fleet.running[it].poll() is not None for it in nodes)
    need(until(have_stopped, 10), "no write came")
    fleet.kill(*nodes)
    for node in nodes:
        (fleet.folder(node) / "failing").rename(fleet.data(node))
    return pending


def restore(fleet, node, backup):
    fleet.lose_data(node)
    shutil.copytree(backup, fleet.data(node))


def case(fleet):
    fleet.create(4)
    cast = [PROGRAMS / LIAR[0], *LIAR[1:], "--print-liars", "--dir", fleet.folder(0)]
    liar = int(subprocess.check_output(cast))
    old, owner, other = [node for node in NODES if node != liar]
    start_frail(fleet, liar, owner, other)
    fleet.start(old)
    fleet.ready(*NODES)
    for node in NODES:
        fleet.write(node, b"nothing sold")
    time.sleep(3)

    # Only the backup keeps the change.
    plain = backup = shutil.copytree(fleet.data(old), fleet.root / "plain")
    fleet.must("roster", "move", old, "--region", "north")
    submit = "roster", "submit", "--node", f"http://127.0.0.1:{API + old}"
    fail_at(fleet, (liar, owner, other), lambda: fleet.run(*submit))
    time.sleep(0.5)
    fleet.kill(old)
    if not CONTROL:
        backup = shutil.copytree(fleet.data(old), fleet.root / "backup")
    restore(fleet, old, plain)
    start_frail(fleet, liar, other)
    fleet.up(owner)
    fleet.ready(liar, other)
    fleet.up(old)
    time.sleep(3)
    first_roster = shutil.copytree(fleet.folder(liar), fleet.root / "first")

    began = time.monotonic()
    sale = fail_at(fleet, (liar, other), lambda: update(owner, b"sold 1 MW", 120))
    need(not sale.done(), "the update ended too soon")
    fleet.cut([owner], [old, liar, other])
    fleet.kill(old)
    restore(fleet, old, backup)
    fleet.up(old, liar, other)
    fleet.write(old, b"a reading")
    status = call(old, "GET", "/v1/status")[1]
    print(f"after {time.monotonic() - began:.1f} s, under roster {status['roster']}:")
    print(status["summary"])

    fleet.kill(liar)
    kept = fleet.folder(liar).rename(fleet.root / "kept")
    first_roster.rename(fleet.folder(liar))
    fleet.lose_data(liar)
    fleet.cut([owner, liar], [old, other])
    fleet.start(liar, command=LIAR)
    need(fleet.listens(liar), "the liar did not start")
    update(liar, b"its lies begin with a client's first update", 0.1)
    until(sale.done, 8)
    print(f"answered by {time.monotonic() - began:.1f} s: {sale.done()}")
    fleet.kill(liar)
    shutil.rmtree(fleet.folder(liar))
    kept.rename(fleet.folder(liar))
    fleet.start(liar)
    fleet.cut()
    seq = need(until(sale.done, 20) and sale.result(), "the update did not end")
    fleet.ready(*NODES)
    views = [need(scan(node, 10), "no scan") for node in (old, other, owner)]
    lacking = sum(seqs(view)[owner] < seq for view in views)
    return lacking, (
        f"node {owner} acknowledged b'sold 1 MW' at seq {seq}; {lacking} of 3 later scans lack it, "
        f"and the last has {values(views[-1])[owner]} at seq {seqs(views[-1])[owner]}"
    )


main(case)
