"""Times each feature through each interface, at real nodes. scripts/bench/features runs this.

Four sites vote, and the rest follow. `--homes` are further slots, in every pool, that never run.
Every site first writes a value a second, and bids for `--periods` in each of `--pools`, while an
archive records. The calls then go to one voter or to the archive, one at a time, and the interfaces
take turns. The table has median milliseconds, which for curl and the commands include the start of
a process. A watch is timed until its first view.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from interfaces import run, running, seconds, skip_line

import stillframe

VOTERS = 4
FIRST_PERIOD = 2_000_000
# A bid's give-back follows it, so that the site's list does not fill.
TURNS = [
    *([call] for call in ["update", "scan", "chosen slots", "proof", "watch", "total", "reserve"]),
    ["bid", "bids", "give-back"],
    *([call] for call in ["pool", "past proof", "past values", "past totals"]),
    ["ledger"],
    ["ledger rows"],
]


@dataclass
class Order:
    call: str
    id: str
    value: str
    slots: str
    legs: list[dict[str, Any]]
    round: int

    def periods(self) -> tuple[str, int, int]:
        """The first leg's pool, its first period, and how many it has."""
        return self.legs[0]["pool"], self.legs[0]["from"], len(self.legs[0]["amounts"])

    def bid(self, node: stillframe.Client) -> None:
        answer = node.bid([stillframe.Leg(*leg.values()) for leg in self.legs], id=self.id)
        if not answer.granted:
            raise RuntimeError(f"a bid was refused: {answer.reason}")


Interface = Callable[[Order], float]


def telemetry(length: int) -> str:
    cells = {f"c{cell:04}": round(random.random(), 3) for cell in range(1, length // 14)}
    return json.dumps({**cells, "kw": round(random.uniform(0, 600), 1)}, separators=(",", ":"))


def draw(flags: argparse.Namespace) -> Order:
    """New data for a call. Every other slot is chosen."""
    legs = [
        {
            "pool": f"line-{pool}",
            "from": FIRST_PERIOD,
            "amounts": random.choices(range(1, 400), k=flags.periods),
        }
        for pool in range(flags.pools)
    ]
    slots = ",".join(map(str, range(0, flags.sites, 2)))
    return Order("", os.urandom(4).hex(), telemetry(flags.bytes), slots, legs, 0)


def process(words: list[str], call: str, body: str) -> float:
    if call != "watch":
        return seconds(lambda: run(words, body.encode()))
    start = time.perf_counter()
    with running(words) as output:
        skip_line(output)
        return time.perf_counter() - start


def curl(node: str, archive: str, order: Order) -> float:
    pool, first, count = order.periods()
    span = f"from={first}&count={count}"
    url, body = {
        "update": (f"{node}/v1/slot", order.value),
        "scan": (f"{node}/v1/scan", None),
        "chosen slots": (f"{node}/v1/scan?slots={order.slots}", None),
        "proof": (f"{node}/v1/scan?proof=true", None),
        "watch": (f"{node}/v1/watch", None),
        "total": (f"{node}/v1/total?field=/kw", None),
        "reserve": (f"{node}/v1/reserve", json.dumps({"pool": pool, "period": first, "amount": 1})),
        "bid": (f"{node}/v1/bids", json.dumps({"id": order.id, "legs": order.legs})),
        "bids": (f"{node}/v1/bids", None),
        "give-back": (f"{node}/v1/bids/{order.id}/give-back", "{}"),
        "pool": (f"{node}/v1/pools/{pool}?{span}", None),
        "past proof": (f"{archive}/v1/scan?round={order.round}&proof=true", None),
        "past values": (f"{archive}/v1/slots/1/values", None),
        "past totals": (f"{archive}/v1/totals?field=/kw", None),
        "ledger": (f"{archive}/v1/pools/{pool}/ledger?{span}", None),
        "ledger rows": (f"{archive}/v1/pools/{pool}/ledger?{span}&format=jsonl", None),
    }[order.call]
    method = "PUT" if order.call == "update" else "POST"
    more = ["-X", method, "--data-binary", "@-"] if body else []
    more += ["--no-buffer"] * (order.call == "watch")
    return process(["curl", "-sSf", "--noproxy", "*", *more, url], order.call, body or "")


def arguments(order: Order) -> list[str]:
    pool, first, count = order.periods()
    span = [f"--from={first}", f"--count={count}"]
    legs = [f"{it['pool']}@{first}={','.join(map(str, it['amounts']))}" for it in order.legs]
    return {
        "chosen slots": ["scan", f"--slots={order.slots}"],
        "proof": ["scan", "--proof"],
        "total": ["total", "/kw"],
        "reserve": ["reserve", f"--pool={pool}", f"--period={first}", "--amount=1"],
        "bid": ["bid", *legs, f"--id={order.id}"],
        "give-back": ["give-back", f"--id={order.id}"],
        "pool": ["pools", pool, *span],
        "past proof": ["history", "scan", f"--round={order.round}", "--proof"],
        "past values": ["history", "values", "1"],
        "past totals": ["history", "totals", "/kw"],
        "ledger": ["history", "ledger", f"--pool={pool}", *span],
        "ledger rows": ["history", "ledger", f"--pool={pool}", *span, "--rows"],
    }.get(order.call, [order.call])


def commands(program: str, order: Order) -> float:
    body = order.value if order.call == "update" else ""
    return process([program, *arguments(order), "--json"], order.call, body)


def python(node: stillframe.Client, archive: stillframe.Archive, order: Order) -> float:
    pool, first, count = order.periods()
    calls: dict[str, Callable[[], object]] = {
        "update": lambda: node.update(order.value),
        "scan": node.scan,
        "chosen slots": lambda: node.scan(slots=map(int, order.slots.split(","))),
        "proof": lambda: node.scan(proof=True),
        "watch": lambda: next(node.watch()),
        "total": lambda: node.total("/kw"),
        "reserve": lambda: node.reserve(pool, first, 1),
        "bid": lambda: order.bid(node),
        "bids": node.bids,
        "give-back": lambda: node.give_back_bid(order.id),
        "pool": lambda: node.pool(pool, first, count),
        "past proof": lambda: archive.scan(round=order.round, proof=True),
        "past values": lambda: deque(archive.values(1), 0),
        "past totals": lambda: deque(archive.totals("/kw"), 0),
        "ledger": lambda: archive.ledger(pool, first, count),
        "ledger rows": lambda: deque(archive.ledger_rows(pool, first, count), 0),
    }
    return seconds(calls[order.call])


@contextmanager
def rust(words: list[str]) -> Iterator[Interface]:
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:

        def call(order: Order) -> float:
            assert child.stdout
            print(json.dumps(asdict(order)), file=child.stdin, flush=True)
            return float(child.stdout.readline())

        yield call


@contextmanager
def fleet(flags: argparse.Namespace, folder: Path) -> Iterator[None]:
    """Runs the nodes, and an archive on the port below theirs."""
    words = [flags.program, "up", f"--dir={folder}", "--archive", f"--nodes={VOTERS}"]
    words += [f"--followers={flags.sites - VOTERS}", "--rating=1000"]
    words += [f"--pool=line-{pool}={1000 * flags.sites}" for pool in range(flags.pools)]
    words += [f"--api-port={flags.api_port}", f"--peer-port={flags.peer_port}"]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
        try:
            while subprocess.run(
                [flags.program, "history", "status"], capture_output=True
            ).returncode:
                if up.poll() is not None:
                    raise subprocess.CalledProcessError(up.returncode, words)
                time.sleep(0.5)
            yield
        finally:
            up.terminate()


def admit_homes(flags: argparse.Namespace, folder: Path) -> None:
    roster = f"--roster={folder}/fleet/roster.toml"
    for words in (
        ["bench", "keys", str(flags.homes), f"--dir={folder}/homes"],
        ["roster", "admit", roster, "--light", f"{folder}/homes/public"],
        ["roster", "submit", roster, "--timeout-ms=120000"],
    ):
        run([flags.program, *words], b"")


def fill(flags: argparse.Namespace, site: int) -> None:
    with stillframe.Client(f"http://127.0.0.1:{flags.api_port + site}", timeout=60) as node:
        bid_in = random.randrange(flags.seconds)
        for second in range(flags.seconds):
            start = time.monotonic()
            node.update(telemetry(flags.bytes))
            if second == bid_in:
                draw(flags).bid(node)
            time.sleep(max(0, start + 1 - time.monotonic()))


def time_verify(flags: argparse.Namespace, folder: Path) -> Iterator[tuple[str, float]]:
    """Only the commands can verify."""
    for call in ["proof", "bid"]:
        words = [flags.program, *arguments(replace(draw(flags), call=call)), "--json"]
        (folder / call).write_bytes(subprocess.check_output(words))
    ledger = [flags.program, *arguments(replace(draw(flags), call="ledger"))]
    yield "ledger's proofs", seconds(lambda: run([*ledger, f"--proofs={folder}/ledger"], b""))
    for saved in ["proof", "bid", "ledger"]:
        words = [
            flags.program,
            "verify",
            f"{folder}/{saved}",
            f"--roster={folder}/fleet/roster.toml",
        ]
        yield f"verify {saved}", statistics.median(process(words, "", "") for _ in range(3))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the stillframe program")
    parser.add_argument("rust", help="the program of crates/client/examples/timed-calls.rs")
    numbers = {"sites": 4, "bytes": 100, "pools": 1, "periods": 4, "seconds": 5, "count": 9}
    for name, default in {**numbers, "homes": 0, "api-port": 7400, "peer-port": 11400}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    flags = parser.parse_args()
    urls = [f"http://127.0.0.1:{port}" for port in (flags.api_port, flags.api_port - 1)]
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory(dir=os.getenv("TMPDIR", "/var/tmp"))))
        os.environ.update(STILLFRAME_NODE=urls[0], STILLFRAME_ARCHIVE=urls[1])
        os.environ["XDG_STATE_HOME"] = str(folder)
        stack.enter_context(fleet(flags, folder / "fleet"))
        node = stack.enter_context(stillframe.Client(urls[0], timeout=60))
        if flags.homes:
            admit_homes(flags, folder)
        began = node.update_then_scan("", slots=[0])[1].round
        with ThreadPoolExecutor(flags.sites) as pool:
            list(pool.map(lambda site: fill(flags, site), range(flags.sites)))
        archive = stack.enter_context(stillframe.Archive(urls[1]))
        interfaces: dict[str, Interface] = {
            "curl": lambda order: curl(urls[0], urls[1], order),
            "commands": lambda order: commands(flags.program, order),
            "Rust": stack.enter_context(rust([flags.rust, *urls])),
            "Python": lambda order: python(node, archive, order),
        }
        filled = node.scan(slots=[0]).round
        print(f"{'':16}", *(f"{name:>8}" for name in interfaces))
        for calls in TURNS:
            waits = defaultdict(list)
            for name in list(interfaces) * flags.count:
                order = replace(draw(flags), round=random.randrange(began, filled))
                for call in calls:
                    waits[call, name].append(interfaces[name](replace(order, call=call)))
            for call in calls:
                medians = [1e3 * statistics.median(waits[call, name]) for name in interfaces]
                print(f"{call:16}", *(f"{it:8.1f}" for it in medians), flush=True)
        for call, wait in time_verify(flags, folder):
            print(f"{call:25} {1e3 * wait:8.1f}", flush=True)


if __name__ == "__main__":
    main()
