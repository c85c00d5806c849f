"""Keeps what a fleet of one release leaves behind, as tests/fixtures/release-VERSION.tar.xz.

    unshare --net sh -c 'ip link set lo up && python3 tests/releases/keep.py target/release'

The fleet has been through a disaster, has gained and retired a site, has a new operator's key and a proven
liar, and is killed while its sites write equal values. It has names, a shared setting, a light site, a
follower, an observer, a pool with claims, doubts and a bid that is partly given back, and one with a
calendar. Its keys are for this test only.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import API_PORT, FIXTURES, PEER_PORT, Fleet, until

FOUNDERS = range(7)
RETIRED, ADDED, LIGHT, FOLLOWER, OBSERVER = 5, 7, 8, 9, 10
STEADY = "charge=0.82"


def save_proof(fleet: Fleet, name: str, flags: str = "", at: int = 0) -> None:
    proof = fleet.do(f"scan --proof --timeout-ms=60000 {flags}", at)
    (fleet.folder / f"proof-{name}.json").write_text(proof)


def give_roster(fleet: Fleet, site: int) -> None:
    (fleet.folder / f"node-{site}/roster.toml").unlink(missing_ok=True)
    shutil.copy(fleet.folder / "roster.toml", fleet.folder / f"node-{site}")


def restart(fleet: Fleet) -> None:
    (fleet.folder / "salvage.json").write_text(fleet.do("roster salvage", 0))
    fleet.kill(FOUNDERS)
    fleet.do("roster restart salvage.json --free-from=10 --trust-free-from")
    for site in FOUNDERS:
        give_roster(fleet, site)
        fleet.do(f"roster begin --dir=node-{site} salvage.json")
    fleet.start(FOUNDERS)


def name_sites(fleet: Fleet) -> None:
    rows = [
        f"127.0.0.1:{PEER_PORT + it},default,quay-{it},F{it}" for it in fleet.running
    ]
    (fleet.folder / "hosts.csv").write_text(
        "\n".join(["host,region,name,feeder", *rows])
    )
    fleet.do("roster apply hosts.csv", 0)


def admit_guests(fleet: Fleet) -> None:
    changes = {
        LIGHT: "admit --light",
        FOLLOWER: f"add --follower --address=127.0.0.1:{PEER_PORT + FOLLOWER} --key",
        OBSERVER: "admit --observer",
    }
    for site, change in changes.items():
        fleet.do(f"keygen --dir=node-{site} --api-port={API_PORT + site}")
        fleet.change(f"{change} node-{site}/public.key")
        give_roster(fleet, site)
    fleet.start(changes)


def bid(fleet: Fleet) -> None:
    """A pool with a calendar takes only periods that will soon be over, so the bid is in the other."""
    horizon = int(time.time()) // 900 + 96
    fleet.change(
        f"pool day --limit=50 --rating=9 --calendar=15min --open-until={horizon}"
    )
    fleet.change("pool line --limit=700 --from=41 --until=41")
    calls = {"bid": "bid line@40=5x2,70", "give-back": "give-back --keep=50"}
    for name, words in calls.items():
        answer = fleet.do(f"{words} --id=day --json --timeout-ms=60000", FOLLOWER)
        (fleet.folder / f"receipt-{name}.json").write_text(answer)


def reserve(fleet: Fleet, site: int) -> None:
    claim = f"--pool=line --period=30 --amount={10 + site} --id=bid"
    grant = fleet.do(f"reserve {claim} --json --timeout-ms=60000", site)
    (fleet.folder / f"grant-{site}.json").write_text(grant)


def catch_a_liar(fleet: Fleet) -> int:
    lie = [fleet.program.with_name("stillframe-liar"), "--lie=equivocate", "--liars=1"]
    cast = [*lie, "--dir=node-0", "--print-liars"]
    liar = int(subprocess.check_output(cast, cwd=fleet.folder))
    assert liar not in (0, RETIRED)
    fleet.kill([liar])
    fleet.spawn(liar, *lie)

    def is_caught() -> bool:
        # It lies from its first update on, as each round begins.
        fleet.attempt("update --timeout-ms=500 two-faced", liar)
        fleet.update(0, STEADY)
        return bool(fleet.scan(0)["slots"][liar].get("equivocated"))

    until("the liar is caught", is_caught)
    fleet.kill([liar])
    return liar


def kill_under_load(fleet: Fleet) -> dict[int, tuple[int, str]]:
    """The last update that each site acknowledged."""
    saved: dict[int, tuple[int, str]] = {}
    counts = dict.fromkeys(fleet.running, 0)

    def write(site: int) -> None:
        while True:
            # Site 0's values are large enough to be stored in shards.
            value = f"{counts[site]}," * 5000 if site == 0 else STEADY
            if not (ack := fleet.attempt(f"update --json {value}", site)):
                return
            saved[site] = (json.loads(ack)["seq"], value)
            counts[site] += 1

    with ThreadPoolExecutor(len(counts)) as pool:
        pool.map(write, counts)
        try:
            until("all have written", lambda: min(counts.values()) >= 10)
        finally:
            fleet.kill(fleet.running)
    return saved


def live(fleet: Fleet) -> None:
    fleet.do(f"init --nodes={len(FOUNDERS)} --dir=. --pool=line=900 --rating=100")
    fleet.start(FOUNDERS)
    saved = {site: (fleet.update(site, STEADY), STEADY) for site in FOUNDERS}
    save_proof(fleet, "founded")
    restart(fleet)
    fleet.update(0, "restarted")
    save_proof(fleet, "restarted")

    fleet.do(f"keygen --dir=node-{ADDED} --api-port={API_PORT + ADDED}")
    address = f"127.0.0.1:{PEER_PORT + ADDED}"
    fleet.change(f"add --key=node-{ADDED}/public.key --address={address}")
    give_roster(fleet, ADDED)
    fleet.start([ADDED])
    name_sites(fleet)
    admit_guests(fleet)
    fleet.change("set poll_gap_ms=20")
    fleet.change("pool line --limit=1000 --rating=90 --free-from=20")
    for site in 0, RETIRED, ADDED, LIGHT, FOLLOWER:
        reserve(fleet, site)
    bid(fleet)
    fleet.change("operator --new-key=second.key")
    fleet.change(f"retire {RETIRED} --operator-key=second.key --free-from=31")
    fleet.kill([RETIRED])
    liar = catch_a_liar(fleet)
    save_proof(fleet, "liar")
    save_proof(fleet, "chosen", f"--slots=0,{RETIRED},{LIGHT}", OBSERVER)
    free = {period: fleet.free(0, period) for period in (9, 19, 30, 31, 41, 42)}
    fleet.kill([OBSERVER])

    del saved[liar]
    sites = [site for site in fleet.running if site not in (LIGHT, FOLLOWER)]
    saved |= kill_under_load(fleet)
    facts = {"sites": sites, "liar": liar, "retired": [RETIRED], "saved": saved}
    facts |= {"light": [LIGHT, FOLLOWER], "observers": [OBSERVER], "free": free}
    (fleet.folder / "facts.json").write_text(json.dumps(facts))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        fleet = Fleet(Path(sys.argv[1], "stillframe").resolve(), Path(folder))
        version = fleet.do("--version").split()[1]
        try:
            live(fleet)
        finally:
            fleet.kill(fleet.running)
        # A release's fixture is never written again.
        with tarfile.open(FIXTURES / f"release-{version}.tar.xz", "x:xz") as archive:
            archive.add(folder, ".")


if __name__ == "__main__":
    main()
