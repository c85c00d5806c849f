"""Keeps what a fleet of one release leaves behind, as tests/fixtures/release-VERSION.tar.xz.

    unshare --net sh -c 'ip link set lo up && python3 tests/releases/keep.py target/release'

The fleet has been through a disaster, has gained and retired a site, has a new operator's key and a proven
liar, and is killed while its sites write equal values. Its keys are for this test only.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import API_PORT, FIXTURES, PEER_PORT, Fleet, until

FOUNDERS = range(7)
RETIRED, ADDED = 5, 7
STEADY = "charge=0.82"


def save_proof(fleet: Fleet, name: str) -> None:
    proof = fleet.do("scan --proof --timeout-ms=60000", 0)
    (fleet.folder / f"proof-{name}.json").write_text(proof)


def give_roster(fleet: Fleet, site: int) -> None:
    (fleet.folder / f"node-{site}/roster.toml").unlink(missing_ok=True)
    shutil.copy(fleet.folder / "roster.toml", fleet.folder / f"node-{site}")


def restart(fleet: Fleet) -> None:
    (fleet.folder / "salvage.json").write_text(fleet.do("roster salvage", 0))
    fleet.kill(FOUNDERS)
    fleet.do("roster restart salvage.json")
    for site in FOUNDERS:
        give_roster(fleet, site)
        fleet.do(f"roster begin --dir=node-{site} salvage.json")
    fleet.start(FOUNDERS)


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
    fleet.do(f"init --nodes={len(FOUNDERS)} --dir=.")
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
    fleet.change("operator --new-key=second.key")
    fleet.change(f"retire {RETIRED} --operator-key=second.key")
    fleet.kill([RETIRED])
    liar = catch_a_liar(fleet)
    save_proof(fleet, "liar")

    del saved[liar]
    sites = list(fleet.running)
    saved |= kill_under_load(fleet)
    facts = {"sites": sites, "liar": liar, "retired": [RETIRED], "saved": saved}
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
