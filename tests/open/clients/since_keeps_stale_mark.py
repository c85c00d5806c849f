#!/usr/bin/env python3
"""A scan with `since` gives the same slots and marks as a whole scan.

Steps: one of 4 nodes equivocates and is caught. Clients take a view with the mark. The operator retires the
liar (CHANGE=rekey gives its slot a new key instead), which clears the mark. Each client then scans with `since`:
  watched:    Python, whose view came from a watch of the same node;
  other node: Python, whose view came from a scan at another node;
  restarted:  Python and a Rust `Scanner`, whose view came from a scan at the same node, which has restarted since.
They scan once more after another slot has been written.
Expected: no marks, as in a whole scan. Got: all four keep the mark, in every later scan.
CONTROL=1 takes every view from a scan at the same node, and restarts none.
"""

import os
import subprocess as sp
import time

import lib

CLIENT = """
import json, sys, stillframe
how, first, later = sys.argv[1:]
view = None
for _ in sys.stdin:
    with stillframe.Client(later if view else first) as node:
        view = node.scan(since=view) if view or how == "scan" else next(node.watch())
    print(json.dumps([slot.slot for slot in view.slots if slot.equivocated]))
"""


def case():
    probe = lib.probe()
    liar, (a, b, c) = lib.cluster_with_liar()
    marks = lambda node: [
        s["slot"] for s in lib.get(node, "/v1/scan")["slots"] if s.get("equivocated")
    ]
    clients = {
        "watched": lib.python(
            CLIENT, "scan" if lib.CONTROL else "watch", lib.url(a), lib.url(a)
        ),
        "other node": lib.python(
            CLIENT, "scan", lib.url(b if lib.CONTROL else c), lib.url(b)
        ),
        "restarted": lib.python(CLIENT, "scan", lib.url(c), lib.url(c)),
        "restarted (Rust)": lib.spawn(
            probe, "marks", lib.url(c), stdin=sp.PIPE, stdout=sp.PIPE, text=True
        ),
    }
    assert all(lib.ask(client) == [liar] for client in clients.values()), (
        "a first view has no mark"
    )

    change = "retire", str(liar)
    if os.environ.get("CHANGE") == "rekey":
        lib.run(lib.SF, "keygen", "--dir", "new")
        change = "rekey", str(liar), "--key", "../new/public.key"
    lib.run(lib.SF, "roster", *change, cwd="c")
    lib.run(
        lib.SF,
        "roster",
        "submit",
        "--node",
        lib.url(a),
        "--timeout-ms",
        "30000",
        cwd="c",
    )
    lib.until(
        lambda: not any(lib.get(i, "/v1/status")["equivocators"] for i in (a, b, c)),
        "the mark is cleared",
    )
    time.sleep(1)
    if not lib.CONTROL:
        lib.kill(c)
        lib.start(c)
        lib.ready(a, b, c)

    first = {name: lib.ask(client) for name, client in clients.items()}
    lib.put(a, b"third")
    second = {name: lib.ask(client) for name, client in clients.items()}
    assert not any(marks(i) for i in (a, b, c)), "a whole scan still has the mark"
    stale = [name for name in clients if first[name] or second[name]]
    return (
        stale,
        f"a whole scan marks no slot; {len(stale)} of 4 clients with since do; in their second scans: {second}",
    )


lib.main(case)
