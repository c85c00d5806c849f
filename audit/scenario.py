"""One cluster's run under load and faults, and the verdict on its record."""

import asyncio
import base64
import json
import random
import re
import signal
import subprocess
import time
from dataclasses import dataclass, replace
from pathlib import Path

from . import checker, planted, record
from .changes import CHANGES, Changes
from .faults import CRASHES, CUTS, DISKS, USURPS_AFTER, StallError
from .fleet import Fleet, Network, SlowNetwork
from .market import POOL_FLAGS
from .recorder import Load, Recorder

# Turns on, at small sizes, the paths that large fleets use.
FLEET_PATHS = ["tuning.code_from_bytes=0", "tuning.checkpoint_after_bytes=200000"]
ONE_ORDER = "tuning.cutter_rounds=1000000000"
LARGE_VIEW_BYTES = 80_000
RELAYS_FROM = 13  # Smaller clusters have no hubs or relays, which some lies need.
# These need a proof, a thin link, a claim with no value, or a file. `audit.mixed` has the first two told.
WITHOUT_OCCASION = "forget", "waylay", "flatten", "scrawl"


@dataclass(frozen=True)
class Scenario:
    nodes: int
    seconds: float  # No fault begins after this.
    fleet_paths: bool = False
    lie: str = ""
    liars: int = 0
    cuts: bool = True
    changes: bool = False  # Change the roster between the other faults.
    large: bool = False  # Views are so large that scans are handed their values ahead.
    reserves: bool = False  # Every site also reserves from one pool.
    plant: bool = False  # Also test the checker, on this run's record.
    only: tuple[str, ...] = ()  # Faults to use, in place of all that fit.
    one_order: bool = False  # The cutter and collectors never change, so a fault that is aimed at them lasts.
    round_trip_ms: int | None = None  # Of every link. If it is given, even as 0, some slow down further.
    previous: Path | None = None  # An earlier release, which makes the cluster and runs it at first.
    mixed: bool = False  # Half of the sites keep that release through the faults.
    seed: int = 0

    def __str__(self) -> str:
        lies = f"-{self.liars}-{self.lie}" * bool(self.liars)
        flags = "-fleet-paths" * self.fleet_paths + "-changes" * self.changes + "-large" * self.large
        flags += "-one-order" * self.one_order + "-upgraded" * bool(self.previous) + "-half" * self.mixed
        flags += f"-{self.round_trip_ms}ms" * (self.round_trip_ms is not None)
        flags += "-reserves" * self.reserves + "".join(f"-{name}" for name in self.only)
        return f"n{self.nodes}{flags}{lies}-seed{self.seed}"


def lies(program: Path) -> list[str]:
    """The liar names all its lies when it is asked for one that it does not know."""
    command = [str(program.with_name("stillframe-liar")), "--lie", "?"]
    refusal = subprocess.run(command, capture_output=True, text=True).stderr
    return refusal[refusal.index("[") + 1 : refusal.index("]")].split(", ")


def seated(fleet: Fleet, lie: str, count: int, seed: int) -> tuple[list[str], set[int]]:
    """The liar's command, and the nodes that it casts."""
    command = [str(fleet.program.with_name("stillframe-liar")), f"--lie={lie}", f"--liars={count}"]
    command += [f"--seed={seed}"]
    listed = subprocess.check_output([*command, *fleet.settings, "--dir", fleet.site(0), "--print-liars"])
    return command, {int(node) for node in listed.split(b",")}


def plot_seed(scenario: Scenario, fleet: Fleet) -> int:
    """The liars' victim is never cast, so `usurpers` needs one that is not among the first f cutters."""
    if "usurpers" not in scenario.only:
        return scenario.seed
    seeds = range(scenario.seed, scenario.seed + 20)
    firsts = {seed: seated(fleet, scenario.lie, (fleet.size - 1) // 3, seed)[1] for seed in seeds}
    return max(seeds, key=lambda seed: list(firsts.values()).count(firsts[seed]))


def cast_liars(scenario: Scenario, fleet: Fleet) -> set[int]:
    if not scenario.liars:
        return set()
    command, liars = seated(fleet, scenario.lie, scenario.liars, plot_seed(scenario, fleet))
    command += [f"--honest-for={USURPS_AFTER * 1000}"] * ("usurpers" in scenario.only)
    for node in liars:
        fleet.sites[node].command = command
    return liars


def lies_told(log: Path) -> int:
    """Each second, a liar prints how many lies it has told since it started."""
    lives = log.read_text(errors="replace").split("this node lies")
    return sum(max(map(int, re.findall(r"lies told: (\d+)", life)), default=0) for life in lives)


async def drive(scenario: Scenario, faults: Changes, program: Path) -> str:
    """Runs the faults in shuffled rounds, and says which ran."""
    kinds = [*CRASHES, *DISKS * bool(faults.spare), *CUTS * scenario.cuts, *CHANGES * 2 * scenario.changes]
    kinds += [Changes.slow_few] * {None: 0, 0: 12}.get(scenario.round_trip_ms, 2)
    kinds = [getattr(Changes, name) for name in scenario.only] or kinds
    deadline, done = time.monotonic() + scenario.seconds, list[str]()
    async with asyncio.TaskGroup() as group:
        recording = group.create_task(faults.recorder.run())
        try:
            faults.fleet.start(faults.all)
            faults.fleet.send(faults.hung, signal.SIGSTOP)
            faults.began = record.now()
            await faults.served(without=faults.hung)
            if scenario.previous:
                faults.doing = "the upgrade"
                if scenario.mixed:
                    await faults.roll_out(program, faults.all[::2])
                    deadline = time.monotonic() + scenario.seconds
                else:
                    await faults.new_release(program)
            if scenario.liars:
                await asyncio.sleep(3)  # Lets the liars work before the first fault.
                deadline += 3
            while len(done) < max(1, len(scenario.only)) or time.monotonic() < deadline:
                if len(done) % len(kinds) == 0:
                    faults.rng.shuffle(kinds)
                fault = kinds[len(done) % len(kinds)]
                done.append(fault.__name__)
                faults.doing = f"fault {len(done)}, {fault.__name__}, begun at {time.time():.3f}"
                await fault(faults)
                await faults.served()
                await faults.wait(0, 1.5 if scenario.liars else 0.5)
            if scenario.mixed:
                faults.doing = "the rest of the upgrade"
                await faults.roll_out(program, faults.all[1::2])
        except StallError as stall:
            done.append(f"STALLED, with these statuses: {stall}")
        finally:
            recording.cancel()
            faults.stop(list(faults.fleet.processes))
    return " ".join(["roll_out" if scenario.mixed else "new_release"] * bool(scenario.previous) + done)


def verify_proofs(fleet: Fleet, proofs: Path, out: record.Writer) -> int:
    """Each saved proof must verify, and must not once a value or its list of retired slots is changed."""
    paths = sorted(proofs.iterdir())
    for path in random.sample(paths, min(len(paths), 12)):
        scan = json.loads(path.read_text())
        # With none retired, it claims one. Otherwise it leaves the list out.
        rest = {key: item for key, item in scan.items() if key != "retired"}
        rest |= {} if scan.get("retired") else {"retired": [0]}
        (relisted := path.with_suffix(".relisted")).write_text(json.dumps(rest))
        random.choice(scan["slots"])["value"] = base64.b64encode(b"forged").decode()
        (forged := path.with_suffix(".forged")).write_text(json.dumps(scan))
        for file, expected in (path, 0), (forged, 1), (relisted, 1):
            result = subprocess.run(
                [fleet.program, "verify", file, "--roster", fleet.roster], capture_output=True
            )
            if result.returncode != expected:
                out.event("complaint", int(path.name.split("-")[0]), "proof", f"{file}: {result}")
    return min(len(paths), 12)


def run(scenario: Scenario, program: Path, folder: Path) -> tuple[bool, str]:
    network = SlowNetwork if scenario.round_trip_ms is not None else Network if scenario.cuts else None
    fleet = Fleet(
        scenario.previous or program,
        folder / "fleet",
        scenario.nodes,
        network,
        POOL_FLAGS * scenario.reserves,
    )
    if isinstance(fleet.network, SlowNetwork):
        fleet.network.usual = (scenario.round_trip_ms or 0) / 1000
        fleet.network.slow_down({})
    fleet.settings = [f"--set={setting}" for setting in FLEET_PATHS if scenario.fleet_paths]
    fleet.settings += [f"--set={ONE_ORDER}"] * scenario.one_order
    liars = cast_liars(scenario, fleet)
    (proofs := folder / "proofs").mkdir()
    out = record.Writer(folder / "record")
    fleet.on_start = lambda node: out.event("start", node, record.now())
    share = min(1, 16 / scenario.nodes)  # One Python process must keep up with all the answers.
    padding = LARGE_VIEW_BYTES // scenario.nodes * scenario.large
    load = Load(
        20 * share, 5 * share, int(100 * scenario.nodes / 4), proofs, padding, share * (not scenario.previous)
    )
    load = replace(load, reservations=4 * share * scenario.reserves)
    addresses = {node: fleet.address(node) for node in fleet.sites}
    recorder = Recorder(out, addresses, load, random.Random(f"load {scenario}"))
    faults = Changes(fleet, recorder, liars, random.Random(f"faults {scenario}"))
    if "usurpers" in scenario.only:
        faults.hung = sorted(seated(fleet, scenario.lie, faults.f, plot_seed(scenario, fleet))[1] - liars)
        assert len(faults.hung) == faults.spare, "the liars are not among the first cutters"
    done = asyncio.run(drive(scenario, faults, program))
    done += f" {dict(faults.notes)}" * bool(faults.notes)
    verified = verify_proofs(fleet, proofs, out)
    history = record.read([folder / "record"])
    passed, report = checker.verdict(history, liars, 0)
    told = sum(lies_told(fleet.folder / f"node-{node}.log") for node in liars)
    report = f"liars {sorted(liars)} told {told} lies, {verified} proofs, faults: {done}\n{report}"
    if "beyond_f" in scenario.only:
        return "VIOLATION lost" in report, f"this run must lose updates: {report.splitlines()[-1]}"
    is_proven = any(what != "shunned" and node not in liars for node, _, what in history.accusations)
    if passed and "succession" in scenario.only and "equivocate" in scenario.lie and not is_proven:
        return False, f"{report}\nbut no equivocator was named, so no proof had to spread"
    if passed and scenario.large and not any(view.kind == "ahead" for view in history.views):
        return False, f"{report}\nbut no scan was handed values ahead"
    if passed and scenario.reserves and not history.grants:
        return False, f"{report}\nbut nothing was granted"
    if passed and scenario.nodes >= RELAYS_FROM:
        if liars and not told and scenario.lie not in WITHOUT_OCCASION:
            return False, f"{report}\nbut no lie was told"
        if not liars and not {"collect", "poll"} <= {what for _, what in history.deeds}:
            return False, f"{report}\nbut no collector sent a seal, or no hub was polled"
    if passed and scenario.plant:
        passed, planting = planted.verdict(history)
        report += f"\n{planting}"
    return passed, report
