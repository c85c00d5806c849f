"""Runs mixed fleets under load and faults, and checks their records. It needs root."""

import argparse
import ast
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from ..scenario import lies_told
from . import bids, cases, guards, hour, planted, record, rules, terms
from .changes import Changes
from .manual import Manual
from .plans import HOUR, PLANS, Plan
from .roles import Roles
from .rolling import RollAndBack, Rolling
from .sites import Fleet
from .wide import Admission, Wide

CASES = cases.CASES | guards.GUARDS | terms.TERMS
OPERATORS: dict[str, type[Changes]] = {
    "manual": Manual,
    "rolling": Rolling,
    "roll-and-back": RollAndBack,
    "roles": Roles,
    "wide": Wide,
    "admission": Admission,
}
# No process or mount of a run outlives it.
APART = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def tally(events: record.Events, fleet: Fleet) -> Counter[str]:
    counts = Counter(it["what"] for it in events["fault"] if not it["what"].startswith("calm"))
    for kind in "update", "scan", "watch", "give-back", "free", "reserve", "total", "kept", *bids.KINDS:
        for call in events[kind]:
            if call["status"] == 200:
                counts.update([kind, f"by {call['client']}", f"at {call['role']}"])
                counts.update(key for key in ("late", "granted") if call.get(key))
                counts["dropped"] += call.get("reason") == "dropped"
            else:
                counts["failed"] += 1
    counts.update(f"bid {it.get('reason', 'granted')}" for it in events["bid"] if it["status"] == 200)
    counts.update({kind: len(events[kind]) for kind in ("verified", "expected", "ages", "terms")})
    counts.update(f"proof at {it['role']}" for it in events["scan"] if "has_proof" in it and "slots" in it)
    # A light site's 2 KiB hold ten of those ids.
    listed = [it for it in events["bid"] if it.get("granted") or it.get("reason") == "given_back"]
    ids = {(it["site"], it["id"]) for it in listed if it["role"] == "light" and fleet.plan.full_lists}
    by_site = Counter(site for site, _ in ids)
    counts["full list"] = sum(count > 10 for count in by_site.values())
    counts["list in a give-back"] = sum("races" in it and "bids" in it for it in events["bid-list"])
    counts["all slots"] = sum("slots" in it and it.get("asks_all", 0) for it in events["scan"])
    with_no_disk = {site.name for site in fleet.sites if site.has_no_disk}
    counts["marks with no disk"] = sum(
        "convicted" in it for it in events["scan"] if it["site"] in with_no_disk
    )
    counts["in a gap"] = sum(it["is_in_gap"] for it in events["kept"])
    counts["partial rows"] = sum(row["partial"] for it in events["ledger"] for row in it["rows"])
    counts["ledger rows"] = sum(len(it["rows"]) for it in events["ledger"])
    for log in fleet.folder.glob("node-*.log"):
        text = log.read_text(errors="replace")
        counts.update(away=text.count("stops voting"), lies=lies_told(log), panics=text.count("panicked"))
    return +counts


def run(name: str, options: argparse.Namespace) -> int:
    scripted = Plan("", voters=4, followers=int(name in ("watches", "budgets")), light=1, needs="expected")
    plan = replace(HOUR if name == "hour" else PLANS.get(name, scripted), **ast.literal_eval(options.set))
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{name}-"))
    fleet = Fleet(plan, options.seed, options.program, options.next, folder)
    faults, lacking = OPERATORS.get(name, Changes)(fleet), []
    try:
        assert options.next or not plan.upgrades, "give --next the program that tests/next/build makes"
        for site in (loaded := [] if name in CASES else fleet.sites):
            site.start()
        for site in loaded:
            faults.load(site)
        if name == "hour":
            hour.restarts(faults, options.minutes)
        else:
            CASES.get(name, type(faults).storms)(faults)
    except Exception:
        print(traceback.format_exc()[-1500:])
        lacking.append("its end")
    faults.end()

    events = record.read(folder / "record")
    (broken, lines), counts = rules.verdict(events), tally(events, fleet)
    broken += Counter(crash=counts["panics"])
    lacking += [it for it in plan.needs.split(", ") if it and not counts[it]]
    if name == "hour" and not lacking:
        grown, figures = hour.growth(events, folder.with_suffix(".csv"))
        lines += [f"The history {'breaks a rule' if broken else 'holds'}. Not level: {grown or 'nothing'}."]
        broken.update(f"growth of {it}" for it in grown)
        lines += figures
    if not broken:
        lacking += [f"the planted {rule}" for rule in planted.missed(name, events)]
    result = (
        f"FAILED {dict(broken)}" if broken else f"NO VERDICT, it missed {lacking}" if lacking else "holds"
    )
    print(f"{name}, seed {options.seed}: {result}" + f". See {folder}" * bool(broken or lacking))
    print("    " + ", ".join(f"{count} {what}" for what, count in counts.items()), *lines, sep="\n    ")
    if not broken and not lacking:
        for site in fleet.sites:
            site.run("umount", site.folder)
        shutil.rmtree(folder, ignore_errors=True)
    return bool(broken or lacking)


def run_apart(name: str) -> bool:
    command = [*APART, sys.executable, "-m", "audit.mixed", *sys.argv[1:], "--inside", name]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    print(done.stdout, end="", flush=True)
    return done.returncode == 0


def main() -> int:
    def program(text: str) -> Path:
        return Path(text).resolve(strict=True)

    parser = argparse.ArgumentParser(prog="python3 -m audit.mixed", description=__doc__)
    parser.add_argument("names", nargs="*", default=[*PLANS, *CASES], help="hour, or any of %(default)s")
    parser.add_argument("--program", type=program, default="target/release/stillframe")
    parser.add_argument("--next", type=program, help="the next release, for `upgrade`")
    parser.add_argument("--seed", type=int, default=0, help="picks the faults and the liars")
    parser.add_argument("--set", default="{}", help="changes every plan, as in \"{'voters': 16}\"")
    parser.add_argument(
        "--minutes", type=float, default=60, help="the length of `hour`, of which logs take 3 to fill"
    )
    parser.add_argument("--at-once", type=int, default=max(1, (os.cpu_count() or 1) // 8))
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.names) - {"hour", *PLANS, *CASES}:
        parser.error(f"there is no run named {unknown.pop()}")
    if options.inside:
        return run(options.inside, options)
    with ThreadPoolExecutor(options.at_once) as pool:
        held = list(pool.map(run_apart, options.names))
    print(f"{sum(held)} of {len(held)} hold")
    return not all(held)


sys.exit(main())
