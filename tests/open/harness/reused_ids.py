"""A bid of 500 is given back. While the archive is off, its site forgets the id and uses it again."""

import json
from typing import Any

from harness.fleet import PROGRAM, Site, on_loopback, start
from harness.steps import CONTROL, must, need, reach, spawn

FIRST, OTHER = "a" * 200, "b" * 200


def forget_departed_ids(site: Site) -> None:
    """Restarts it without the ids that it has taken off its list, which a lost data folder or a spare lacks too."""
    site.kill()
    (site.dir / "data" / "departed").unlink()
    start([site])


def ledger_after_reuse(amount: int, stays: bool) -> Any:
    """The second bid is for `amount`. If it `stays`, its site restarts and writes, and otherwise it is given back."""
    sites, archive = start(on_loopback(4, "--pool=line=1000", "--rating=600")), Site(9)

    def record() -> None:
        place = "--dir=archive", f"--listen=127.0.0.1:{archive.api_port}"
        archive.process = spawn(
            "archive", PROGRAM, "archive", f"--node={sites[0].url}", *place
        )
        reach(archive.is_ready, "the archive records")

    def ledger() -> Any:
        return reach(
            lambda: archive.ask("GET", "/v1/pools/line/ledger?from=5&count=1"),
            "it answers",
        )

    def bid(name: str, period: int, amount: int) -> bool:
        body = {
            "id": name,
            "legs": [{"pool": "line", "from": period, "amounts": [amount]}],
        }
        answer = sites[3].ask("POST", "/v1/bids", json.dumps(body).encode())
        return bool(answer and answer["granted"])

    record()
    need(bid(FIRST, 5, 500), "it is granted")
    sites[3].post(f"/v1/bids/{FIRST}/give-back")
    reach(lambda: ledger()["given_back"] == 500, "the archive has the give-back")
    archive.kill()
    held = [it for it in (f"{count:0200}" for count in range(45)) if bid(it, 50, 1)]
    need(len(held) < 45, "the list is full")
    sites[3].post(f"/v1/bids/{held[0]}/give-back")
    forget_departed_ids(sites[3])
    second = OTHER if CONTROL else FIRST
    need(bid(second, 5, amount), "the second is granted")
    if stays:
        sites[3].kill()
        start(sites[3:])
    sites[3].post(f"/v1/bids/{held[1] if stays else second}/give-back")
    sites[0].view()
    record()
    seen = ledger()
    flags = "--pool=line", "--from=5", "--proofs=day"
    must(PROGRAM, "history", "--archive", archive.url, "ledger", *flags)
    return seen
