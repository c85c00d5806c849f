#!/usr/bin/env python3
"""Hidden sites keep choosing relays that cannot reach the recipient.

Seven sites: 0 to 2 are public, and 3 to 6 are hidden. Sites 0 and 1, which is f, lose their routes to sites 5 and 6. All five others still
reach the public site 2. CONTROL=1 cuts sites 0 and 1 off from everyone, which is the greater fault.
Expected: the five go on serving. Got: scans at sites 5 and 6 take seconds or fail, for as long as the cut lasts.
"""

from lib import *


def case():
    init([public(i) if i < 3 else hidden(i) for i in range(7)])
    start(*range(7))
    serve(*range(7))
    drop(
        *(
            match
            for relay in (0, 1)
            for site in (range(7) if CONTROL else (5, 6))
            for match in between(relay, site)
        )
    )
    failed, seen = watch((2, 3, 4, 5, 6), 60, grace=8)
    return failed, f"from 8 s after the cut, {seen}; {views(2)}"


run(case)
