#!/usr/bin/env python3
"""A restart after a disaster retires a healthy site, by a change that `submit` had refused.

Trigger: `retire 1` is signed. Sites 2 and 3 have lost their data, so `submit` gets 503, which
promises no effect then or later. The operator wants the fleet back as it was. `withdraw` fails,
since it needs a scan. A restart on a site's file is refused, with the advice to `withdraw` or to
use the newest file. A restart on that file names the retirement, and carries it out.
The control signs no change.

Cause: src/commands/roster/withdraw.rs needs a quorum, and `Signed::check` in signed.rs binds a
restart too.
"""

import json
import shutil

from lib import (
    CONTROL,
    PROGRAM,
    TOP,
    at,
    main,
    must,
    need,
    run,
    said,
    serves,
    start,
    start_fleet,
    stop,
)


def case():
    start_fleet(5)
    for slot in (2, 3):
        stop(slot)
        shutil.rmtree(TOP / f"node-{slot}/data")
    if not CONTROL:
        must("roster", "retire", 1)
        refused = run(PROGRAM, "roster", "submit", *at(0))
        print("submit:", said(refused))
        need(
            refused.returncode == 1 and "still may" not in refused.stderr,
            "it was not refused",
        )
        print("withdraw:", said(run(PROGRAM, "roster", "withdraw", *at(0))))
    (TOP / "view.json").write_text(must("roster", "salvage", *at(0)))
    file = shutil.copy(TOP / "node-0/roster.toml", TOP / "sites.toml")
    signed = run(PROGRAM, "roster", "restart", "view.json", "--roster", file)
    print("on a site's file:", said(signed))
    if signed.returncode != 0:
        file, signed = (
            TOP / "roster.toml",
            run(PROGRAM, "roster", "restart", "view.json"),
        )
        print("on the newest file:", signed.stdout, signed.stderr)
        if signed.returncode != 0:
            return False, "the operator is stopped"
    for slot in range(5):
        stop(slot)
        (TOP / f"node-{slot}/roster.toml").unlink()
        shutil.copy(file, TOP / f"node-{slot}/roster.toml")
        run(PROGRAM, "roster", "begin", "--dir", f"node-{slot}", "view.json")
        start(slot)
    need(serves(0), "the restarted fleet does not serve")
    retired = json.loads(must("scan", "--json", *at(0))).get("retired", [])
    return bool(retired), f"retired after the restart: {retired}"


main(case)
