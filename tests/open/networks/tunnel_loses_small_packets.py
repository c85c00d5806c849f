#!/usr/bin/env python3
"""On a path that silently loses packets of over 1,240 bytes, a site looks healthy and every update there fails.

Four public sites. Site 3's line, like a tunnel in a tunnel, drops larger packets and sends no ICMP. CONTROL=1 sets the limit to 1,280.
Expected: site 3 serves, or at least says that it is not ready. Got: it is ready, with no warning, and no update of 2 KB finishes.
"""

from lib import *


def case():
    limit = 1280 if CONTROL else 1240
    init([public(i) for i in range(4)])
    drop(f"iifname line3 meta length > {limit}", f"oifname line3 meta length > {limit}")
    start(0, 1, 2, 3)
    serve(0, 1, 2)
    load(0, 1, 2)
    failed, seen = watch((3,), 22, grace=20)
    here = status(3)
    return (
        failed and here["ready"],
        f"with packets of up to {limit} bytes, {seen}; site 3 says: ready {here['ready']}, margin {here['margin']}, warnings {here['warnings']}",
    )


run(case)
