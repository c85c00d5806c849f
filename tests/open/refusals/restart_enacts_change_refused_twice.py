#!/usr/bin/env python3
"""A restart carries out a change that was refused with 403 and then with 503, though both promise no effect.

Trigger: with no quorum, `submit` is run with the read token and then with the right one. Then a restart is signed.
Cause: src/commands/roster/submit.rs undoes its note only after a 503 to the first try, so a 4xx leaves the change as submitted.
CONTROL=1 leaves out the try with the read token.
"""

from lib import *


def case(fleet):
    fleet.create(4)
    settings = []
    for name in "token", "read_token":
        (fleet.root / name).write_text(name * 8)
        (fleet.root / name).chmod(0o600)
        settings += ["--set", f'api.{name}_file="{fleet.root / name}"']
    fleet.start(0, command=("stillframe", "node", *settings))
    fleet.start(1, 2, 3)
    fleet.ready(*range(4))
    fleet.write(1, b"first")
    fleet.kill(2, 3)
    fleet.lose_data(2, 3)
    need(until(lambda: not is_ready(0), 15), "the quorum is not gone")
    fleet.sign_add()
    for name, why in [("read_token", "can only read"), ("token", "quorum")][CONTROL:]:
        said = fleet.run("roster", "submit", "--token-file", name).stderr
        need(why in said, f"it was not refused: {said}")
    said = fleet.must("roster", "restart", *fleet.salvage(1))
    return "slot 4 is added" in said, said


main(case)
