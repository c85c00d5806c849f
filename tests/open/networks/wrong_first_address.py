#!/usr/bin/env python3
"""Dials stick on a wrong address of a host name, so public sites count as hidden and updates fail after each quiet minute.

Four public sites. Each name has two addresses. The lower leads to a host that takes connections and never speaks, like a balancer with
nothing behind it. The fleet serves, is idle for 65 s, and is then loaded. CONTROL=1 gives each name only the good address.
Expected: no site is named as hidden, and operations succeed. Got: sites are, and the first updates time out.
"""

from lib import *

MUTE = f'import signal, socket; held = socket.create_server(("", {PORT}), backlog=4096); signal.pause()'


def case():
    wrong = public(9, 0)
    subprocess.Popen(["nsenter", "--net=/run/netns/s9", sys.executable, "-c", MUTE])
    table = {
        f"site{i}.test": ([] if CONTROL else [wrong]) + [public(i, i + 1)]
        for i in range(4)
    }
    names(table)
    init(list(table))
    need(wait(lambda: can_dial(0, wrong), 5), "the mute host does not listen")
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3, settle=12)
    listed = set()
    for _ in range(65):
        time.sleep(1)
        listed.update(status(0)["hidden"])
    failed, seen = watch((0, 1, 2, 3), 15)
    return (
        failed or listed,
        f"status named the public sites {sorted(listed)} as hidden; after 65 s of quiet, {seen}",
    )


run(case)
