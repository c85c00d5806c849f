"""Times each call through each interface. scripts/bench/interfaces builds and runs this.

The server is the node's own, with no protocol behind it, so only the interface's share is left.
The table has median milliseconds. `raw CBOR` is the least that a client can do: it takes no ticket,
reads into a buffer that it keeps, and decodes nothing. curl and the commands write JSON to a pipe,
and the time that their processes take to start and end is subtracted. `table` is a command without
`--json`. A watch asks for changes only, and is timed from the start of an empty update until its
view has come. A total is by up to 1,000 groups, and needs `--values json`. Compare it with
`scan-one`, which is a scan of one slot.
"""

import argparse
import asyncio
import itertools
import json
import math
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from tempfile import TemporaryDirectory
from typing import IO

import cbor2
from yarl import URL

import stillframe

ROUTES = {
    "update": ("PUT", "/v1/slot"),
    "scan": ("GET", "/v1/scan"),
    "scan-one": ("GET", "/v1/scan?slots=1"),
    "total": ("GET", "/v1/total?field=/kw&by=feeder"),
    "update-then-scan": ("POST", "/v1/update-then-scan"),
    "watch": ("GET", "/v1/watch?changes=true"),
    "reserve": ("POST", "/v1/reserve"),
}
SCANS = ["scan", "scan-one", "total"]
POOL = "line"
WARM_UP_CALLS = 3
SLOT_HEAD_BYTES_MAX = 40
SCRATCH = memoryview(bytearray(64 << 20))


@dataclass
class Case:
    program: str
    server: str
    url: str
    call: str
    slots: int
    last_changed: int
    value: bytes
    count: int

    def time(self, call: Callable[[], object]) -> float:
        return median([seconds(call) for _ in range(self.count)])

    def time_watch(self, take_view: Callable[[], object]) -> float:
        def change_and_take() -> None:
            writer.call("update")
            take_view()

        take_view()
        with closing(Bare(self.url)) as writer:
            return self.time(change_and_take)

    def time_process(self, words: Callable[[], list[str]], idle: list[str]) -> float:
        """The command `idle` only starts the same program and ends it."""
        if self.call == "watch":
            with running(words()) as output:
                return self.time_watch(lambda: skip_line(output))
        call, start = lambda: run(words(), self.body()), partial(run, idle, b"")
        return median([seconds(call) - seconds(start) for _ in range(self.count)])

    def body(self) -> bytes:
        if self.call == "reserve":
            return json.dumps({"pool": POOL, "period": period(), "amount": 1}).encode()
        return b"" if self.call in SCANS else self.value


class Bare:
    """One HTTP/1.1 connection."""

    def __init__(self, url: str) -> None:
        with socket.create_connection((URL(url).host, URL(url).port or 80)) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            self._file = connection.makefile("rwb")

    def close(self) -> None:
        self._file.close()

    def call(self, call: str, value: bytes = b"") -> None:
        head = "{} {} HTTP/1.1\r\nAccept: application/cbor\r\nContent-Length: {}\r\n\r\n"
        self._file.write(head.format(*ROUTES[call], len(value)).encode() + value)
        self._file.flush()
        if b" 200 " not in (status := self._file.readline()):
            raise RuntimeError(f"{call} got {status!r}")
        for line in list(iter(self._file.readline, b"\r\n")):
            if line.startswith(b"content-length:"):
                self._file.readinto(SCRATCH[: int(line.split()[1])])

    def skip_view(self, last_slot: int, value_bytes: int) -> None:
        """Reads a watch up to the chunk that ends with the last slot. No chunk splits a slot."""
        last, read = cbor2.dumps("slot") + cbor2.dumps(last_slot) + cbor2.dumps("seq"), 0
        while True:
            length = int(self._file.readline(), 16)
            read += self._file.readinto(SCRATCH[read : read + length])
            self._file.readline()
            if last in bytes(SCRATCH[: read - value_bytes][-SLOT_HEAD_BYTES_MAX:]):
                return


def period() -> int:
    """Periods must rise from one program to the next, so they are read from the clock."""
    return time.time_ns() // 1_000_000


def seconds(call: Callable[[], object]) -> float:
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def median(waits: list[float]) -> float:
    return statistics.median(waits[WARM_UP_CALLS:])


@contextmanager
def running(words: list[str]) -> Iterator[IO[bytes]]:
    """The output of a process that does not end by itself."""
    with subprocess.Popen(words, bufsize=0, stdout=subprocess.PIPE) as process:
        assert process.stdout
        try:
            yield process.stdout
        finally:
            process.kill()


def run(words: list[str], value: bytes) -> None:
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin
        assert process.stdout
        with process.stdin:
            process.stdin.write(value)
        while os.readv(process.stdout.fileno(), [SCRATCH]):
            pass
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, words)


def skip_line(output: IO[bytes]) -> None:
    while length := os.readv(output.fileno(), [SCRATCH]):
        if SCRATCH[length - 1] == ord("\n"):
            return
    raise EOFError("a command printed no answer")


def raw_cbor(case: Case) -> float:
    with closing(Bare(case.url)) as node:
        if case.call == "watch":
            node.call("watch")
            lasts = itertools.chain([case.slots - 1], itertools.repeat(case.last_changed))
            return case.time_watch(lambda: node.skip_view(next(lasts), len(case.value)))
        return case.time(lambda: node.call(case.call, case.body()))


def curl(case: Case) -> float:
    method, path = ROUTES[case.call]
    more = ["--no-buffer"] if case.call == "watch" else ["--data-binary", "@-"] * (method != "GET")
    words = ["curl", "-sSf", "--noproxy", "*", "-X", method, *more, case.url + path]
    return case.time_process(lambda: words, idle=["curl", "-s", "file:///dev/null"])


def commands(case: Case, flags: tuple[str, ...] = ("--json",)) -> float:
    def words() -> list[str]:
        special = {
            "update-then-scan": ["update", "--scan"],
            "scan-one": ["scan", "--slots=1"],
            "total": ["total", "/kw", "--by=feeder"],
            "watch": ["watch", "--changes"],
            "reserve": ["reserve", f"--pool={POOL}", f"--period={period()}", "--amount=1"],
        }
        return [case.program, *special.get(case.call, [case.call]), *flags, "--node", case.url]

    return case.time_process(words, idle=[case.program, "--version"])


def rust(case: Case) -> float:
    words = [case.server, case.url, case.call, str(len(case.value)), str(case.count)]
    return median([float(line) for line in subprocess.check_output(words).split()])


def python(case: Case) -> float:
    with stillframe.Client(case.url) as node:
        if case.call == "watch":
            return case.time_watch(node.watch().__next__)
        if case.call == "reserve":
            return case.time(lambda: node.reserve(POOL, period(), 1))
        if case.call == "scan-one":
            return case.time(lambda: node.scan(slots=[1]))
        if case.call == "total":
            return case.time(lambda: node.total("/kw", by="feeder"))
        update = node.update if case.call == "update" else node.update_then_scan
        return case.time(node.scan if case.call == "scan" else partial(update, case.value))


async def python_asyncio(case: Case) -> float:
    async with stillframe.AsyncClient(case.url) as node:
        views, writer, waits = node.watch(), Bare(case.url), []

        async def watch() -> None:
            writer.call("update")
            await anext(views)

        calls: dict[str, Callable[[], Awaitable[object]]] = {
            "update": lambda: node.update(case.value),
            "scan": node.scan,
            "scan-one": lambda: node.scan(slots=[1]),
            "total": lambda: node.total("/kw", by="feeder"),
            "update-then-scan": lambda: node.update_then_scan(case.value),
            "watch": watch,
            "reserve": lambda: node.reserve(POOL, period(), 1),
        }
        with closing(writer):
            for _ in range(case.count):
                start = time.perf_counter()
                await calls[case.call]()
                waits.append(time.perf_counter() - start)
        return median(waits)


INTERFACES: dict[str, Callable[[Case], float]] = {
    "raw CBOR": raw_cbor,
    "curl": curl,
    "commands": commands,
    # Nothing in a watch's tables marks the end of a view.
    "table": lambda case: math.nan if case.call == "watch" else commands(case, ()),
    "Rust": rust,
    "Python": python,
    "asyncio": lambda case: asyncio.run(python_asyncio(case)),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the stillframe program")
    parser.add_argument("server", help="the program of crates/api/benches/clients.rs")
    parser.add_argument("--slots", type=int, nargs="+", default=[4, 100, 600])
    parser.add_argument("--bytes", type=int, nargs="+", default=[100, 2048, 65536])
    parser.add_argument("--values", choices=["binary", "text", "json"], default="binary")
    parser.add_argument("--calls", choices=ROUTES, nargs="+", default=list(ROUTES))
    parser.add_argument("--count", type=int, default=25, help="calls for each figure")
    parser.add_argument("--one-in", type=int, default=1, help="one slot in so many changes")
    parser.add_argument("--wait-ms", type=int, default=0, help="a scan's wait for its quorum")
    flags = parser.parse_args()
    print(f"{'':16} slots  bytes", *(f"{name:>8}" for name in INTERFACES))
    for slots, size in itertools.product(flags.slots, flags.bytes):
        shape = map(str, [slots, size, flags.one_in, flags.wait_ms, flags.values])
        with running([flags.server, "serve", *shape]) as output, TemporaryDirectory() as state:
            # Each server is the same cluster begun again, so an earlier floor would refuse it.
            os.environ["XDG_STATE_HOME"] = state
            url, count = output.readline().decode().strip(), flags.count + WARM_UP_CALLS
            last, value = range(0, slots, flags.one_in)[-1], os.urandom(size)
            for call in flags.calls:
                case = Case(flags.program, flags.server, url, call, slots, last, value, count)
                # The quorum's wait is no interface's share.
                wait_ms = flags.wait_ms if call in SCANS else 0
                waits = [1e3 * measure(case) - wait_ms for measure in INTERFACES.values()]
                print(f"{call:16} {slots:5} {size:6}", *(f"{it:8.2f}" for it in waits), flush=True)


if __name__ == "__main__":
    main()
