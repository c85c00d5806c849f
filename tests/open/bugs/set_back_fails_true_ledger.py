"""`verify` passes a true ledger that spans a set-back.

Steps: a site is granted 500, and the fleet is backed up. It gives all back, and every site is restored from its backup.
Got: the archive counts the bid once, and `verify` counts it twice and rejects the ledger.
Control: the sites are only restarted.
"""

import os
import shutil

from harness.fleet import PROGRAM, ROSTER, Site, kill, on_loopback, start
from harness.steps import CONTROL, Verdict, must, reach, run, spawn

LEDGER = "/v1/pools/line/ledger?from=5&count=1"


def case() -> Verdict:
    sites, archive = start(on_loopback(4, "--pool=line=1000", "--rating=600")), Site(9)
    place = "--dir=archive", f"--listen=127.0.0.1:{archive.api_port}"
    spawn("archive", PROGRAM, "archive", f"--node={sites[0].url}", *place)

    def shows(name: str, amount: int) -> None:
        reach(
            lambda: (archive.ask("GET", LEDGER) or {}).get(name) == amount,
            f"{amount} is {name}",
        )

    reach(archive.is_ready, "the archive records")
    sites[3].post(
        "/v1/bids", id="day", legs=[{"pool": "line", "from": 5, "amounts": [500]}]
    )
    shows("kept", 500)
    kill(sites)
    for site in sites:
        must("cp", "-a", "data", "backup", cwd=site.dir)
    start(sites)[3].post("/v1/bids/day/give-back")
    shows("given_back", 500)
    reached = sites[0].view()["round"]
    kill(sites)
    for site in [] if CONTROL else sites:
        shutil.rmtree(site.dir / "data")
        must("cp", "-a", "backup", "data", cwd=site.dir)
        must(PROGRAM, "trust-copy", "--dir", site.dir)
    start(sites)

    def has_caught_up() -> bool:
        sites[1].save(os.urandom(8))
        return int(archive.status()["last"]["round"]) > reached + 5

    reach(has_caught_up, "the archive records again")
    flags = (
        "--archive",
        archive.url,
        "ledger",
        "--pool=line",
        "--from=5",
        "--proofs=day",
    )
    print(
        must(PROGRAM, "history", *flags),
        [it["cause"] for it in archive.status()["gaps"]],
    )
    done = run(PROGRAM, "verify", "day", "--roster", ROSTER)
    return done.returncode != 0, done.stdout + done.stderr
