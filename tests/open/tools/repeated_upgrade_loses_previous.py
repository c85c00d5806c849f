#!/usr/bin/env python3
"""Staging and arming the same release at a site that has switched overwrites `.previous`, so there is no way back there.

A site switches. The operator repeats the two steps everywhere, to catch the sites that missed them.
Expected: `.previous` is the old release. Got: it is the new one, and the old one is gone.
Cause: the switch in deploy/upgrade links the program to `.previous` without comparing it with the staged one.
CONTROL=1 does not repeat the steps.
"""

from lib import *


def case(fleet):
    fleet.create(1)
    program, new, done = (fleet.root / name for name in ("program", "new", "done"))
    for path in program, new:
        path.write_text(f'#!/bin/sh\n# {path.name}\nexec {PROGRAMS}/stillframe "$@"\n')
        path.chmod(0o755)
    old = program.read_text()
    os.environ.update(
        PROGRAM=str(program), DIR=str(fleet.folder(0)), RESTART=f"touch {done}"
    )
    upgrade = Path(os.environ["REPO"]) / "deploy/upgrade"
    for turn in range(1 if CONTROL else 2):
        steps = ("stage", new), ("arm", str(int(time.time()) + 3))
        if any(
            subprocess.run([upgrade, *step], check=False).returncode for step in steps
        ):
            need(turn, "the first upgrade was refused")
            break
        need(until(done.exists, 10) or turn, "the site did not switch")
        done.unlink(missing_ok=True)
    is_lost = (fleet.root / "program.previous").read_text() != old
    return is_lost, f".previous is the {'new' if is_lost else 'old'} release"


main(case)
