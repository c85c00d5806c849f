#!/usr/bin/env python3
"""`roster retire` and `roster submit` both succeed, and the site is still a member.

Trigger: two signing commands run at once on one roster file, as from a tool that adds or retires
sites in parallel. The control runs them in turn.

Cause: `run` in src/commands/roster/change.rs reads the file, checks the note in operator.signed
and replaces the file, all with no lock. So the key signs two rivals, and the later file replaces
the earlier.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, PROGRAM, TOP, at, main, must, need, run, start_fleet


def case():
    start_fleet(7)
    slots = [5, 6]
    for _ in range(10):
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            done = list(
                pool.map(lambda slot: run(PROGRAM, "roster", "retire", slot), slots)
            )
        signed = [
            slot for slot, it in zip(slots, done, strict=True) if it.returncode == 0
        ]
        need(signed, "neither command signed")
        if (TOP / "roster.toml").read_text().count('"retire"') != len(signed):
            break
        must("roster", "withdraw", *at(0))
    else:
        return (
            False,
            "in 10 tries, the file held each change that was reported as signed",
        )
    submitted = must("roster", "submit", *at(0)).strip()
    retired = json.loads(must("scan", "--json", *at(0))).get("retired", [])
    return (
        retired != signed,
        f"retiring {signed} succeeded. {submitted} Retired: {retired}",
    )


main(case)
