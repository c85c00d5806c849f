#!/usr/bin/env python3
"""A public site whose host name has a dead address besides a good one keeps taking itself for hidden.

Four sites: 0 and 1 are public, and 2 and 3 are hidden. Site 1's name has two addresses, and the lower one leads nowhere. Site 0 stops,
so site 1 is the only relay. Status is read for 30 s under load. CONTROL=1 gives the name only the good address.
Expected: site 1 is never named as hidden. Got: it is about half of the time, and each time operations stand still for 4 s.
"""

from lib import *


def case():
    sh("ip route add blackhole 10.87.0.0/16")
    names({"twin.test": ([] if CONTROL else ["10.87.0.1"]) + [public(1)]})
    init([public(0), "twin.test", hidden(2), hidden(3)])
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3, settle=10)
    kill(0)
    looks = []

    def look():
        while True:
            looks.append(1 in status(1)["hidden"])
            time.sleep(0.25)

    threading.Thread(target=look, daemon=True).start()
    failed, seen = watch((1, 2, 3), 30, grace=3)
    return (
        failed or any(looks),
        f"site 1 named itself as hidden in {sum(looks)} of {len(looks)} looks at its status; {seen}",
    )


run(case)
