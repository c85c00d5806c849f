"""Records what clients of real nodes send and get back, and checks it against the promises."""

import argparse
import asyncio
import contextlib
import csv
import json
import logging
import multiprocessing
import random
import re
import shutil
import sys
import tempfile
import traceback
from dataclasses import replace
from pathlib import Path

from . import checker, record, scenario
from .recorder import Load, Recorder
from .scenario import Scenario
from .wire import Address

QUICK = [
    Scenario(4, 10, cuts=False, plant=True),
    Scenario(7, 10, fleet_paths=True, cuts=False),
    Scenario(13, 10, fleet_paths=True, cuts=False),
    Scenario(4, 10, cuts=False, large=True),
    Scenario(4, 0, cuts=False, only=("beyond_f",)),
    Scenario(4, 0, cuts=False, plant=True, only=("add", "retire", "rekey")),
]
FULL = [
    Scenario(4, 150),
    Scenario(4, 150, fleet_paths=True),
    Scenario(7, 150, fleet_paths=True),
    Scenario(16, 120, fleet_paths=True),
    Scenario(16, 60, lie="mixed", liars=5),
    Scenario(7, 60, fleet_paths=True, lie="mixed", liars=1),
    Scenario(7, 40, fleet_paths=True, lie="equivocate+fork+sign-anything+false-answer", liars=2),
    Scenario(34, 25),
    Scenario(13, 120),
    Scenario(25, 90, fleet_paths=True, one_order=True),
    Scenario(25, 60, fleet_paths=True, lie="mixed", liars=8, one_order=True),
    Scenario(16, 60, fleet_paths=True, lie="equivocate+fork+sign-anything+false-answer", liars=5),
    Scenario(16, 40, lie="censor-scanner+dawdle+hide+swallow", liars=5),
    Scenario(12, 90, fleet_paths=True, changes=True),  # Hubs come and go with the thirteenth member.
    Scenario(4, 120, changes=True),
    Scenario(7, 120, fleet_paths=True, changes=True),
    Scenario(16, 90, fleet_paths=True, lie="mixed", liars=3, changes=True),
    Scenario(
        7, 60, fleet_paths=True, lie="equivocate+fork+sign-anything+false-answer", liars=2, changes=True
    ),
    Scenario(13, 60, lie="equivocate+fork+sign-anything", liars=3, changes=True, large=True),
    Scenario(7, 90, fleet_paths=True, reserves=True),
    Scenario(13, 60, lie="mixed", liars=1, changes=True, reserves=True),
    Scenario(16, 150, round_trip_ms=80),
    Scenario(25, 120, fleet_paths=True, one_order=True, round_trip_ms=80),
    Scenario(7, 120, fleet_paths=True, round_trip_ms=80),
    Scenario(13, 120, fleet_paths=True, changes=True, round_trip_ms=80),
    Scenario(16, 90, fleet_paths=True, lie="mixed", liars=4, round_trip_ms=80),
    Scenario(16, 60, lie="equivocate+fork+sign-anything+false-answer", liars=5, round_trip_ms=80),
    Scenario(16, 60, fleet_paths=True, lie="abandon+censor-slot+stall", liars=4, round_trip_ms=80),
    Scenario(25, 60, lie="false-vote+bad-tag+hide+dawdle+censor-scanner", liars=8, round_trip_ms=80),
    Scenario(25, 60, lie="false-vote+bad-tag+swallow+skim+flood-polls", liars=8),
    Scenario(25, 60, lie="false-vote+stifle+offbeat+flood-more", liars=8, round_trip_ms=80),
    Scenario(25, 60, fleet_paths=True, lie="false-vote+stifle+offbeat+flood-more", liars=8),
    Scenario(19, 60, fleet_paths=True, lie="slander+twins+false-alarm+equivocate", liars=6),
    Scenario(16, 120, round_trip_ms=0),
    Scenario(25, 90, fleet_paths=True, lie="mixed", liars=4, round_trip_ms=0),
    Scenario(16, 120, round_trip_ms=80, only=("slow_quorum",)),
    Scenario(16, 100, round_trip_ms=80, only=("slow_blackout",)),
    Scenario(7, 90, fleet_paths=True, round_trip_ms=0, only=("slow_quorum",)),
    Scenario(16, 90, lie="slow-pong+silent+equivocate", liars=3, round_trip_ms=80, only=("slow_quorum",)),
    Scenario(13, 30, lie="equivocate", liars=3, only=("succession",)),
    Scenario(13, 30, lie="equivocate@cutters", liars=3, one_order=True, only=("succession",)),
    Scenario(16, 30, fleet_paths=True, lie="twins+forge+bad-share+garble", liars=4, only=("succession",)),
    Scenario(4, 0, only=("revival",)),
    Scenario(4, 0, fleet_paths=True, only=("revival",)),
    Scenario(7, 60, only=("stranded", "throwback", "rekey")),
    Scenario(16, 60, fleet_paths=True, lie="mixed", liars=2, only=("stranded", "throwback", "retire")),
    Scenario(4, 60, only=("rivals",)),
    Scenario(16, 60, fleet_paths=True, only=("rivals",)),
    Scenario(7, 60, round_trip_ms=80, only=("rivals",)),
    Scenario(16, 60, lie="equivocate+fork+sign-anything+silent", liars=5, round_trip_ms=80, only=("rivals",)),
    Scenario(25, 0, lie="usurp@cutters", liars=1, one_order=True, only=("usurpers",)),
    Scenario(34, 0, lie="usurp@cutters", liars=1, one_order=True, only=("usurpers",)),
    Scenario(28, 0, fleet_paths=True, lie="usurp@cutters", liars=2, one_order=True, only=("usurpers",)),
    Scenario(25, 0, lie="usurp@cutters", liars=1, round_trip_ms=80, one_order=True, only=("usurpers",)),
    *QUICK,
]


def each_lie(program: Path, seed: int) -> list[Scenario]:
    """Two short runs for each lie, told by f nodes: one with hubs and one without. The seed picks sizes."""
    return [
        with_occasion(Scenario(size, 12, (i + seed) % 3 > 0, lie, (size - 1) // 3))
        for i, lie in enumerate(scenario.lies(program))
        for size in [(4, 16), (7, 13)][(i + seed) % 2]
    ]


def with_occasion(plan: Scenario) -> Scenario:
    """Some lies can be told only about a pool or a hand-over."""
    if plan.lie in ("pocket", "tout") and plan.liars > 1:
        # These liars then fall silent, and a voter that moves is absent too.
        return replace(plan, liars=plan.liars - 1, changes=True, only=("move", "kill"))
    return replace(plan, reserves=plan.lie == "self-grant")


def upgrades(previous: Path | None, mixed: bool) -> list[Scenario]:
    if not previous:
        return []
    plans = [Scenario(7, 30, True), Scenario(16, 30), Scenario(16, 30, True)]
    if mixed:
        plans += [Scenario(7, 90, True, mixed=True), Scenario(16, 90, mixed=True)]
        plans += [Scenario(16, 90, round_trip_ms=80, only=("slow_quorum", "slow_few"), mixed=True)]
    return [replace(plan, previous=previous.resolve()) for plan in plans]


def run_one(job: tuple[Scenario, Path]) -> tuple[bool, str]:
    plan, program = job
    folder = Path(tempfile.mkdtemp(prefix=f"audit-n{plan.nodes}-"))
    try:
        passed, report = scenario.run(plan, program, folder)
    except Exception:
        passed, report = False, traceback.format_exc()
    if passed:
        shutil.rmtree(folder)
    else:
        (folder / "failure.txt").write_text(f"{plan}\n{report}\n")
    return passed, f"== {plan}: {'ok' if passed else f'FAILED, see {folder}'}\n{report}"


def run_all(plans: list[Scenario], options: argparse.Namespace) -> bool:
    plans = [plan for plan in plans if re.search(options.matching, str(plan))]
    if not plans:
        sys.exit(f"no scenario's name matches {options.matching}")
    jobs = [(replace(plan, seed=options.seed), options.program.resolve()) for plan in plans]
    failures = 0
    with multiprocessing.Pool(min(options.at_once, len(jobs)), maxtasksperchild=1) as pool:
        for passed, report in pool.imap_unordered(run_one, jobs):
            print(report, flush=True)
            failures += not passed
    print(f"{len(jobs) - failures} of {len(jobs)} scenarios passed")
    return not failures


async def record_host(options: argparse.Namespace) -> None:
    with options.nodes_csv.open() as table:
        rows = [row for row in csv.DictReader(table) if row["host"] == options.host]
    if not rows:
        sys.exit(f"{options.nodes_csv} lists no node on host {options.host}")
    addresses = {}
    for row in rows:
        host, port = row["api"].rsplit(":", 1)
        addresses[int(row["folder"].removeprefix("node-"))] = Address(host, int(port))
    load = Load(options.update_rate, options.scan_rate, options.watch_ms, chosen_scans=options.chosen_rate)
    recorder = Recorder(record.Writer(options.out), addresses, load, random.Random())
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(recorder.run(), options.until - record.now() / 1e6)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = argparse.ArgumentParser(add_help=False)
    local.add_argument("--program", type=Path, default=Path("target/release/stillframe"))
    local.add_argument("--seed", type=int, default=0, help="picks the faults and the liars")
    local.add_argument("--at-once", type=int, default=8, help="scenarios; each takes about two cores")
    local.add_argument("--matching", default="", metavar="REGEX", help="only scenarios with such a name")
    commands.add_parser("quick", parents=[local], help="small clusters on loopback")
    full = commands.add_parser("full", parents=[local], help="every scenario; needs root and stillframe-liar")
    full.add_argument("--previous", type=Path, help="an earlier release's program, to upgrade from")
    full.add_argument("--same-wire", action="store_true", help="also run both releases side by side")

    one = commands.add_parser("one", parents=[local], help="one scenario of your own; needs root")
    one.add_argument("--nodes", type=int, default=4)
    one.add_argument("--seconds", type=float, default=60)
    one.add_argument("--fleet-paths", action="store_true", help="use shards and frequent checkpoints")
    one.add_argument("--one-order", action="store_true", help="keep one cutter and one set of collectors")
    one.add_argument("--changes", action="store_true", help="also change the roster")
    one.add_argument("--large", action="store_true", help="pad values, so that scans take them ahead")
    one.add_argument("--reserves", action="store_true", help="also reserve from a pool at every site")
    one.add_argument("--round-trip-ms", type=int, help="slow every link, and at times some of them further")
    one.add_argument("--lie", default="mixed")
    one.add_argument("--liars", type=int, default=0)
    one.add_argument("--only", nargs="+", default=[], metavar="FAULT", help="such as amnesia or rekey")

    host = commands.add_parser("record", help="drive one machine's nodes, and append to a record")
    host.add_argument("--nodes-csv", type=Path, required=True, help="as `stillframe init --hosts` wrote it")
    host.add_argument("--host", required=True, help="this machine's name in that file")
    host.add_argument("--out", type=Path, required=True)
    host.add_argument("--until", type=float, required=True, help="when to stop, in Unix time")
    host.add_argument("--update-rate", type=float, default=Load.updates, help="a second, at each node")
    host.add_argument("--scan-rate", type=float, default=Load.scans, help="a second, at each node")
    host.add_argument("--chosen-rate", type=float, default=Load.chosen_scans, help="0 for 0.3.0 or earlier")
    host.add_argument("--watch-ms", type=int, default=1000, help="the gap between watched views; 0 for none")

    check = commands.add_parser("check", help="merge records and check them")
    check.add_argument("records", type=Path, nargs="+")
    check.add_argument("--clock-error-ms", type=float, required=True, help="the most that two clocks differ")
    check.add_argument("--windows", type=Path, help="when nodes had to serve, or could not: see README.md")
    check.add_argument("--rosters", type=Path, help="the changes of the roster, if any: see README.md")
    check.add_argument("--liars", default="", help="the nodes that lied, such as 3,10")
    return parser.parse_args()


def main() -> bool:
    options = arguments()
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of each write to a node that has died.
    match options.command:
        case "record":
            asyncio.run(record_host(options))
            return True
        case "check":
            liars = {int(node) for node in options.liars.split(",") if node}
            history = record.read(options.records)
            for line in options.windows.read_text().splitlines() if options.windows else ():
                history.windows.append(record.Window(**json.loads(line)))
            for line in options.rosters.read_text().splitlines() if options.rosters else ():
                roster = record.Roster(**json.loads(line))
                history.rosters[roster.number] = roster
            passed, report = checker.verdict(history, liars, int(options.clock_error_ms * 1000))
            print(f"{len(options.records)} records of {len(history.last_seen)} nodes: {report}")
            return passed
        case "one":
            plan = Scenario(options.nodes, options.seconds, options.fleet_paths, options.lie, options.liars)
            plan = replace(plan, changes=options.changes, round_trip_ms=options.round_trip_ms)
            plan = replace(plan, one_order=options.one_order, only=tuple(options.only), large=options.large)
            return run_all([replace(plan, reserves=options.reserves)], options)
        case "quick":
            return run_all(QUICK, options)
        case _:
            plans = FULL + upgrades(options.previous, options.same_wire)
            return run_all(plans + each_lie(options.program, options.seed), options)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
