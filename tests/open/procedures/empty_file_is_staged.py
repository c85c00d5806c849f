#!/usr/bin/env python3
"""`upgrade stage` accepts an empty file, and the switch then takes every site down.

Trigger: the new program has 0 bytes, as after a download that failed. The control stages a whole
one.

Cause: deploy/upgrade judges the file by its exit status alone. A shell runs an empty file as a
script, which succeeds whatever its arguments are.
"""

import os
import shutil
import time
from pathlib import Path

from lib import (
    CONTROL,
    PROGRAM,
    TOP,
    main,
    need,
    run,
    said,
    serves,
    start,
    start_fleet,
    stop,
)


def upgrade(slot, *words):
    site = {"PROGRAM": f"{TOP}/program-{slot}", "DIR": f"{TOP}/node-{slot}"}
    env = os.environ | site | {"RESTART": f"touch {TOP}/switched-{slot}"}
    return run(Path(os.environ["REPO"], "deploy/upgrade"), *words, env=env)


def case():
    start_fleet(4)
    (TOP / "new").write_bytes(PROGRAM.read_bytes() if CONTROL else b"")
    for slot in range(4):
        shutil.copy(PROGRAM, TOP / f"program-{slot}")
        staged = upgrade(slot, "stage", "./new")
        if staged.returncode != 0:
            return CONTROL, f"stage: {said(staged)}"
    moment = int(time.time()) + 2
    need(
        all(upgrade(slot, "arm", moment).returncode == 0 for slot in range(4)),
        "not armed",
    )
    time.sleep(4)
    for slot in range(4):
        need((TOP / f"switched-{slot}").exists(), "a site did not switch")
        stop(slot)
        start(slot, TOP / f"program-{slot}")
    is_up = serves(0, 8)
    return (
        not is_up,
        f"stage: {said(staged)}. The fleet {'serves' if is_up else 'is down'}",
    )


main(case)
