"""An index that is made again leaves what the ledger had as kept, or marks the row.

Steps: an archive with a retention sees a grant of 500. The site's node restarts and sells again.
The grant's view expires, and the index is deleted.
Got: the row goes from 500 kept to 0 kept and 500 undecided, with no mark.
Control: the archive has no retention.
"""

import os
import time
from typing import Any

from harness.fleet import PROGRAM, Site, on_loopback, start
from harness.steps import CONTROL, Verdict, need, reach, spawn


def case() -> Verdict:
    sites, archive = start(on_loopback(4, "--pool=line=1000", "--rating=600")), Site(9)
    seller = sites[3]

    def record() -> None:
        flags = ["--dir=archive", f"--listen=127.0.0.1:{archive.api_port}"]
        flags += [] if CONTROL else ["--keep-for=4s"]
        archive.process = spawn(
            "archive", PROGRAM, "archive", f"--node={sites[0].url}", *flags
        )
        reach(archive.is_ready, "the archive records")

    def ledger(period: int) -> Any:
        path = f"/v1/pools/line/ledger?from={period}&count=1"
        answer = reach(lambda: archive.ask("GET", path), "the archive gives a ledger")
        return {it: answer[it] for it in ("claimed", "kept", "undecided", "partial")}

    def sell(period: int) -> None:
        legs = [{"pool": "line", "from": period, "amounts": [500]}]
        need(
            seller.post("/v1/bids", id=f"day-{period}", legs=legs)["granted"],
            "it is granted",
        )
        reach(lambda: ledger(period)["kept"] == 500, "the archive has the sale")

    record()
    sell(5)
    seller.kill()
    start([seller])
    sell(6)
    end = time.monotonic() + 8
    while time.monotonic() < end:
        sites[1].save(os.urandom(8))
        time.sleep(0.2)
    before = ledger(5)
    need(before["kept"] == 500, "the archive still has the sale")
    archive.process.terminate()
    archive.process.wait()
    os.remove("archive/index.redb")
    record()
    after = ledger(5)
    is_wrong = after["kept"] != 500 and not after["partial"]
    return is_wrong, f"{before} became {after}"
