#!/usr/bin/env python3
"""A slow watcher holds up no one, and a Rust `Client`'s calls may overlap.

Steps: 4 nodes, with 64 KiB in every slot. One Rust `Client` opens four watches (WATCHES) and does not read
them. It then makes 200 update-then-scans of 60,000 bytes, a scan and a status call.
Expected: all succeed. Got: once 32 MiB of views are unread, every call times out.
CONTROL=1 opens no watch.
"""

import json
import os

import lib


def case():
    probe = lib.probe()
    lib.cluster()
    for i in range(4):
        lib.put(i, os.urandom(65536))
    watches = "0" if lib.CONTROL else os.environ.get("WATCHES", "4")
    seen = json.loads(lib.run(probe, "unread", lib.url(0), watches, timeout=100).stdout)
    lib.put(0, b"another client is served")
    errors = seen["errors"]
    assert errors or seen["done"] >= 100, "the machine is too busy"
    print(*errors, sep="\n")
    return (
        errors,
        f"{watches} unread watches: {seen['done']} calls succeeded, and {len(errors)} failed {errors[:1]}",
    )


lib.main(case)
