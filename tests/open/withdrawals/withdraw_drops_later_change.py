#!/usr/bin/env python3
"""`roster retire` and `roster submit` both succeed, and the site is still a member.

Trigger: the retirement is signed while an earlier `withdraw` waits for a slow node. The control
signs it once `withdraw` has ended.

Cause: src/commands/roster/withdraw.rs signs and replaces the file without `take_turn`, so it
writes over a change that it has never read.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "rosters"))

from lib import CONTROL, Fleet, main, need, said


def case():
    fleet = Fleet(7).start()
    first = fleet.sites[0]
    fleet.do("retire", 6)
    first.pause()
    with ThreadPoolExecutor(2) as pool:
        withdrawal = pool.submit(fleet.do, "withdraw", at=first)
        time.sleep(0.5)
        if CONTROL:
            first.resume()
            withdrawal.result()
        signing = pool.submit(fleet.roster, "retire", 5)
        time.sleep(1)
        first.resume()
        withdrawal.result()
    if signing.result().returncode != 0:
        return CONTROL, f"retire: {said(signing.result())}"
    submitted = fleet.do("submit", at=first)
    retired = need(first.scan(), "no scan").get("retired", [])
    return retired != [5], f"submit: {said(submitted)}. Retired: {retired}"


main(case)
