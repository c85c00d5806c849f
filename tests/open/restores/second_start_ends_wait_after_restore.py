#!/usr/bin/env python3
"""A node on an old disk is ready at once if it starts twice, so later liars still have an update acknowledged and lost.

R17 in docs/protocol.md has such a node wait 6 s, since an owner trusts any certificate for 5 s.
Seven sites, f = 2. `owner`, `old` and `third` vote for an update, and the other four stop at the write of their votes
(by strace). `owner` and `third` lose their links, and `old` is restored. The five go on, `third` comes back, and `old`
starts again. Only once it is ready do two sites turn liar, and give `owner` the votes that it lacks.
Cause: only a process that has itself mustered waits (`ready_at` in crates/core/src/restart.rs).
CONTROL=1: `old` does not start a second time.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(7)
LIAR = "stillframe-liar", "--lie", "sign-anything", "--liars", "2"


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
    fleet.create(7)
    cast = [PROGRAMS / LIAR[0], *LIAR[1:], "--print-liars", "--dir", fleet.folder(0)]
    liars = [int(it) for it in subprocess.check_output(cast).split(b",")]
    old, owner, third, *others = [node for node in NODES if node not in liars]
    four = [*liars, *others]
    start_frail(fleet, *four)
    fleet.start(old, owner, third)
    fleet.ready(*NODES)
    for node in NODES:
        fleet.write(node, b"nothing sold")
    time.sleep(3)
    backup = shutil.copytree(fleet.data(old), fleet.root / "backup")

    began = time.monotonic()
    sale = fail_at(fleet, four, lambda: update(owner, b"sold 1 MW", 120))
    need(not sale.done(), "the update ended too soon")
    fleet.cut([owner], [old, *four], [third])
    fleet.kill(old, third)
    restore(fleet, old, backup)
    fleet.start(old, *four)
    need(until(lambda: update(old, b"a reading"), 20), "the five do not serve")
    for _ in range(6):
        fleet.write(old, b"a reading")
    fleet.cut([owner], [old, third, *four])
    fleet.up(third)
    if not CONTROL:
        fleet.kill(old)
        fleet.start(old)
    fleet.ready(old)
    print(f"the restored node is ready after {time.monotonic() - began:.1f} s")

    fleet.kill(*liars)
    kept = {it: fleet.data(it).rename(fleet.root / f"kept-{it}") for it in liars}
    fleet.cut([owner, *liars], [old, third, *others])
    fleet.start(*liars, command=LIAR)
    for liar in liars:
        need(fleet.listens(liar), "a liar did not start")
        update(liar, b"its lies begin with a client's first update", 0.1)
    until(sale.done, 8)
    print(f"answered by {time.monotonic() - began:.1f} s: {sale.done()}")
    fleet.kill(*liars)
    for liar in liars:
        restore(fleet, liar, kept[liar])
    fleet.start(*liars)
    fleet.cut()
    seq = need(until(sale.done, 20) and sale.result(), "the update did not end")
    fleet.ready(*NODES)
    views = [need(scan(node, 10), "no scan") for node in (old, third, owner)]
    lacking = sum(seqs(view)[owner] < seq for view in views)
    return lacking, (
        f"node {owner} acknowledged b'sold 1 MW' at seq {seq}; {lacking} of 3 later scans lack it, "
        f"and the last has {values(views[-1])[owner]} at seq {seqs(views[-1])[owner]}"
    )


main(case)
