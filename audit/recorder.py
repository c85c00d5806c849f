"""Drives nodes over HTTP, and records all that is sent and answered. It outlasts their deaths."""

import asyncio
import base64
import contextlib
import json
import random
import re
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .ahead import Stock
from .market import reserve
from .record import NO_ANSWER, ROSTER_SPAN, VOID, Entry, Writer, digest, now
from .values import LIMIT, Values
from .wire import LOST, Address, Http1, Http2, Pool, cbor

MAX_IN_FLIGHT = 48  # At one node, of updates and of scans.
STALL_SECONDS = 60  # Far beyond any target, so that a busy machine is not taken for a stall.
MAX_WAIT = STALL_SECONDS + 5
REFUSALS = {
    "too-large": 413,
    "from-a-page": 403,
    "foreign-host": 403,
    "misspelt": 400,
    "behind-a-fence": 409,
    "of-another-run": 409,
}
PROOFS_KEPT = 3  # For each node.
SENT = re.compile(r'^stillframe_kind_messages_sent_total\{kind="(\w+)"\} (\d+)', re.MULTILINE)
DEEDS = {"seal": "collect", "poll": "poll"}  # By the kind of message. Only hubs and their users send polls.
MUTED = re.compile(r"^stillframe_peer_connections_muted_total [1-9]", re.MULTILINE)


@dataclass(frozen=True)
class Load:
    updates: float = 20  # A second, at each node.
    scans: float = 5
    watch_ms: int = 200  # Or 0 for no watch.
    proofs: Path | None = None
    padding: int = 0  # Bytes added to each value.
    chosen_scans: float = 1  # A second. Releases up to 0.3.0 refuse them.
    reservations: float = 0  # A second.


class Client:
    """All the clients of one node."""

    def __init__(self, slot: int, key: int, address: Address, recorder: "Recorder") -> None:
        self.slot, self.key, self.pool, self.recorder = slot, key, Pool(address), recorder
        self.out, self.load, self.rng = recorder.out, recorder.load, recorder.rng
        self.values = Values(self.rng, self.load.padding)
        self.pipe: Http2 | None = None
        self.lane = self.round = 0
        self.held: tuple[str, list[Entry]] | None = None
        self.held_since = 0  # When the request for that view began.
        self.stock = Stock()
        # For each of the node's processes, its first ticket and when that had come.
        self.runs: dict[str, tuple[str, int]] = {}
        self.stamps_sent = self.stamps_ended = 0
        self.accused: set[tuple[int, str]] = set()
        # Messages by kind: since the process started, and between the last two readings.
        self.sent: Counter[str] = Counter()
        self.sent_lately: Counter[str] = Counter()
        # When the newest operations that succeeded began.
        self.updated = self.scanned = 0
        # A new update would hide the loss of an old one. So after a failure, half of the slots are
        # left alone until a scan has shown what survived.
        self.scan_first = self.rng.random() < 0.5
        self.quiet_until = 0

    @contextlib.contextmanager
    def parsing(self, body: bytes) -> Iterator[None]:
        try:
            yield
        except (ValueError, LookupError, TypeError) as error:
            self.out.event("complaint", self.slot, "shape", f"{error!r} in {body[:200]!r}")

    def timeout(self) -> str:
        if self.recorder.resting:
            return f"timeout_ms={STALL_SECONDS * 1000}"
        return f"timeout_ms={self.rng.choices([5000, 1000, 20, 1], [70, 24, 4, 2])[0]}"

    def error(self, status: int, body: bytes) -> None:
        answer = json.loads(body)
        if not answer["message"]:
            raise ValueError("an error with no message")
        self.out.event("error", self.slot, status, answer["error"])

    def ack(self, number: int, start: int, end: int, ack: dict[str, Any]) -> None:
        if ack["slot"] != self.slot or ack["seq"] < 1 or not isinstance(ack["superseded"], bool):
            raise ValueError("a wrong acknowledgment")
        self.out.event("outcome", number, end, 200, ack["seq"], ack["superseded"])
        self.updated = max(self.updated, start)

    def entries(self, kind: str, answer: Any) -> dict[int, Entry]:
        listed: dict[int, Entry] = {}
        for item in answer["slots"]:
            seq, value = item["seq"], item["value"]
            if (seq == 0 or item.get("void", False)) != (value is None):
                raise ValueError("a null value must go with seq 0 or a void slot")
            if item.get("void") and seq % 2 == 0:  # Earlier releases gave values odd seqs too.
                raise ValueError("a void slot must have an odd seq")
            if value is not None and kind not in ("cbor", "ahead"):
                value = base64.b64decode(value, validate=True)
            listed[item["slot"]] = (seq, VOID * (seq > 0) if value is None else digest(value))
            if item.get("equivocated"):
                self.accuse(item["slot"], "equivocated")
        return listed

    def view(
        self, kind: str, start: int, end: int, answer: Any, held: tuple[str, list[Entry]] | None
    ) -> tuple[str, list[Entry]]:
        """Records an answer that may leave out the slots of `held`, and returns its id and all its slots."""
        listed = self.entries(kind, answer)
        if "since" in answer:
            unchanged = {slot for slot, _ in listed.items() & enumerate(held[1] if held else [])}
            if not held or answer["since"] != held[0] or unchanged - self.recorder.equivocators:
                raise ValueError("changed slots that were not asked for, or did not change")
            for slot in unchanged:  # A liar may have named it, so the checker must know who lied.
                self.accuse(slot, "equivocated")
            merged = dict(enumerate(held[1])) | listed
            entries = [merged[slot] for slot in range(len(merged))]
        elif [item["slot"] for item in answer["slots"]] != list(range(len(listed))):
            raise ValueError("slots out of order")
        else:
            entries = list(listed.values())
        if kind == "since" and "since" not in answer:
            kind = "scan"
        own_seq = answer["update"]["seq"] if kind == "update-then-scan" else 0
        head = [self.slot, kind, start, end, own_seq, answer.get("retired", [])]
        self.out.view(head, answer["round"], answer["id"], entries)
        if kind != "watch":
            self.held, self.round = (answer["id"], entries), answer["round"]
            self.held_since = start
            self.scanned, self.scan_first = max(self.scanned, start), False
        return answer["id"], entries

    async def scan(self) -> None:
        kind = self.rng.choices(["scan", "since", "cbor", "proof", "ahead"], [3, 4, 2, 1, 3])[0]
        held = self.held if kind == "since" else None
        path = f"/v1/scan?{self.timeout()}" + (f"&since={held[0]}" if held else "")
        path += "&proof=true" * (kind == "proof")
        with contextlib.suppress(*LOST):
            async with self.pool.connection(MAX_WAIT) as connection:
                start, stock = now(), self.stock
                extra = "Accept: application/cbor\r\n" * (kind in ("cbor", "ahead"))
                extra += f"Stillframe-Held: {stock.token}\r\n" * (kind == "ahead")
                status, body = await connection.request("GET", path, extra=extra)
            end = now()
            with self.parsing(body):
                if 400 <= status < 500:
                    raise ValueError(f"status {status} for a sound scan")
                if status != 200:
                    return self.error(status, body)
                if kind == "ahead":
                    answer, self.stock = stock.read(body)
                    if "error" in answer:
                        return self.error(answer["status"], json.dumps(answer).encode())
                    kind = kind if "held" in answer else "cbor"  # A small view comes whole.
                else:
                    answer = cbor(body)[0] if kind == "cbor" else json.loads(body)
                self.view(kind, start, end, answer, held)
                if kind == "proof" and self.load.proofs and answer["round"]:
                    (self.load.proofs / f"{self.slot}-{self.rng.randrange(PROOFS_KEPT)}.json").write_bytes(
                        body
                    )

    async def scan_chosen(self) -> None:
        """Scans some of the slots that an earlier scan listed."""
        if not self.held:
            return
        slots = range(len(self.held[1]))
        chosen = sorted(self.rng.sample(slots, self.rng.choice(slots) + 1))
        with contextlib.suppress(*LOST):
            async with self.pool.connection(MAX_WAIT) as connection:
                start, query = now(), f"{self.timeout()}&slots={','.join(map(str, chosen))}"
                status, body = await connection.request("GET", f"/v1/scan?{query}")
            end = now()
            with self.parsing(body):
                if 400 <= status < 500:
                    raise ValueError(f"status {status} for a sound choice of slots")
                if status != 200:
                    return self.error(status, body)
                if list(listed := self.entries("chosen", json.loads(body))) != chosen:
                    raise ValueError(f"other slots than {chosen}")
                self.out.event("part", self.slot, start, end, list(listed.items()))

    async def update(self) -> None:
        if self.scan_first or now() < self.quiet_until:
            return
        if self.rng.random() * self.load.updates < 0.1:
            self.quiet_until = now() + self.rng.randrange(2_000_000)
        kinds = [
            "plain",
            "then-scan",
            "pipelined",
            "fenced",
            "stamped",
            "ticketed",
            "too-large",
            "from-a-page",
            "foreign-host",
            "misspelt",
        ]
        await self.write(self.rng.choices(kinds, [73, 8, 6, 2, 2, 8, 0.5, 0.5, 0.2, 0.2])[0])
        # A stale scan is likeliest just after an acknowledgment elsewhere.
        if self.rng.random() * self.load.updates < self.load.scans / 3 and not self.recorder.resting:
            await self.rng.choice(list(self.recorder.clients.values())).scan()

    async def reserve(self) -> None:
        # A claim signs the slot's value again, and the rules know only values that this key was sent.
        if not self.updated:
            return
        with contextlib.suppress(*LOST):
            async with self.pool.connection(10) as connection:
                self.out.event("claim", self.slot, now())
                try:
                    await reserve(self.slot, connection, self.out, self.rng)
                finally:
                    self.out.event("claim", self.slot, now())

    async def write(self, kind: str) -> None:
        try:
            if kind == "pipelined":
                return await self.pipelined()
            async with self.pool.connection(MAX_WAIT) as connection:
                if kind == "stamped":
                    return await self.stamped(connection)
                if kind == "ticketed":
                    return await self.ticketed(connection)
                fence = f"&fence={self.round}" * (kind == "fenced")
                if await self.single(connection, kind, fence) and fence:
                    # The same connection means the same process, which must remember the fence.
                    await self.single(connection, "behind-a-fence", fence)
        except LOST:
            self.scan_first |= self.rng.random() < 0.5

    async def ticket(self, connection: Http1) -> tuple[str, str] | None:
        """The run of the process at the other end, and a ticket. Earlier releases have none."""
        status, body = await connection.request("POST", "/v1/ticket")
        if status != 200:
            return None
        ticket = json.loads(body)["ticket"]
        self.runs.setdefault(run := ticket.split(".")[0], (ticket, now()))
        return run, ticket

    async def ticketed(self, connection: Http1) -> None:
        """Sends an update with a ticket, and then ones whose tickets are older."""
        if (early := await self.ticket(connection)) and await self.single(connection, "ticketed", ""):
            await self.single(connection, "overtaken", f"&ticket={early[1]}")
            others = [ticket for run, (ticket, _) in self.runs.items() if run != early[0]]
            if others and not connection.writer.is_closing():
                await self.single(connection, "of-another-run", f"&ticket={others[-1]}")

    async def stamped(self, connection: Http1) -> None:
        """Opens, sends a step, and then sends an earlier one of the same writer."""
        issued = await self.ticket(connection)
        seqs = [seq for seq, _ in self.held[1][self.slot :]] if self.held else []
        is_this_runs = not issued or self.runs[issued[0]][1] < self.held_since
        kind = "opening" if is_this_runs else "opening-across-a-start"
        writer = seqs and await self.single(connection, kind, f"&stamp={seqs[0]}.0", self.round)
        if writer and await self.single(connection, "stamped", f"&stamp={writer}.2"):
            await self.single(connection, "overtaken", f"&stamp={writer}.1")

    async def single(self, connection: Http1, kind: str, query: str, scanned_in: int = 0) -> int:
        """Sends one update, and returns the seq of its acknowledgment, or 0."""
        size = {"too-large": LIMIT + 1, "overtaken": 16}.get(kind)
        value = self.rng.randbytes(size) if size else self.values.next()
        method, path = ("POST", "/v1/update-then-scan") if kind == "then-scan" else ("PUT", "/v1/slot")
        held = self.held if kind == "then-scan" and self.rng.random() < 0.5 else None
        path += f"?{self.timeout()}{query}" + (f"&since={held[0]}" if held else "")
        path += "&fense=1" * (kind == "misspelt")
        origin = "Origin: https://elsewhere.example\r\n" * (kind == "from-a-page")
        host = "elsewhere.example" if kind == "foreign-host" else "localhost"
        start, number = now(), self.out.update(self.slot, self.key, value)
        if kind == "ticketed" and (issued := await self.ticket(connection)):
            path += f"&ticket={issued[1]}"
        has_stamp, ended = "&stamp=" in query, self.stamps_ended
        self.stamps_sent += has_stamp
        try:
            status, body = await connection.request(method, path, value, origin, host)
        finally:
            self.stamps_ended += has_stamp
        # Only another stamped update that was under way meanwhile can have passed an opening.
        end, may_be_passed = now(), kind.startswith("opening") and self.stamps_sent - ended > 1
        if 400 <= status < 500:  # The node may not have read the body.
            connection.writer.close()
            connection.reader.feed_eof()
        with self.parsing(body):
            if kind in REFUSALS and status not in (REFUSALS[kind], 408, 503):
                raise ValueError(f"status {status} for a {kind} update")
            if kind in ("plain", "then-scan", "ticketed") and 400 <= status < 500 and status != 408:
                raise ValueError(f"status {status} for a sound update with no fence")
            code = json.loads(body)["error"] if status == 409 else None
            if code == "writer_forgotten" and not await self.may_be_forgotten(kind, scanned_in):
                raise ValueError("a writer is forgotten, though the node has not restarted")
            if code and (code == "stale_ticket") != (kind == "of-another-run") and not may_be_passed:
                raise ValueError(f"{code} for a {kind} update")
            if kind == "overtaken" and status == 200:
                if not json.loads(body)["superseded"]:
                    raise ValueError("an overtaken update that is not superseded")
                self.out.event("outcome", number, end, 409, 0, False)  # Its value must never show.
                return 0
            if status != 200:
                self.out.event("outcome", number, end, status, 0, False)
                self.error(status, body)
                return 0
            answer = json.loads(body)
            ack = answer["update"] if kind == "then-scan" else answer
            self.ack(number, start, end, ack)
            if kind == "then-scan":
                self.view("update-then-scan", start, end, answer, held)
            return int(ack["seq"])
        return 0

    async def may_be_forgotten(self, kind: str, scanned_in: int) -> bool:
        """Whether this is an opening whose scan is from before a start, or of an earlier roster."""
        if kind != "opening":
            return kind == "opening-across-a-start"
        # This scan may fail, so the checker also looks for a later roster.
        self.out.event("forgotten", self.slot, roster := scanned_in // ROSTER_SPAN, now())
        async with self.pool.connection(MAX_WAIT) as connection:
            status, body = await connection.request("GET", "/v1/scan")
        return status != 200 or bool(json.loads(body)["round"] // ROSTER_SPAN > roster)

    async def pipelined(self) -> None:
        if not self.pipe or self.pipe.reading.done():
            streams = await self.pool.address.dial()
            if self.pipe:
                self.pipe.reading.cancel()
            self.pipe, self.lane = Http2(*streams), self.lane + 1
        values = [self.values.next()[:6000] for _ in range(self.rng.randrange(2, 7))]
        if sum(map(len, values)) > self.pipe.window:
            return
        start, numbers = now(), [self.out.update(self.slot, self.key, value, self.lane) for value in values]
        answers = self.pipe.put("/v1/slot", values, backwards=self.rng.random() < 0.5)
        for number, answer in zip(numbers, answers, strict=True):
            if (body := await asyncio.wait_for(answer, MAX_WAIT)) is not None:
                with self.parsing(body):
                    if "error" not in (ack := json.loads(body)):
                        self.ack(number, start, now(), ack)
                    else:
                        status = 503 if ack["error"] == "overloaded" else NO_ANSWER
                        self.out.event("outcome", number, now(), status, 0, False)

    async def watch(self) -> None:
        """Follows the stream until it ends. Now and then it is a slow reader."""
        with contextlib.suppress(*LOST):
            async with self.pool.connection(None) as connection:
                start, pending, held = now(), b"", None
                changes = "&changes=true" * (self.rng.random() < 0.5)
                status = await connection.begin("GET", f"/v1/watch?interval_ms={self.load.watch_ms}{changes}")
                async for chunk in connection.chunks():
                    *lines, pending = (pending + chunk).split(b"\n")
                    for line in filter(None, lines if status == 200 else []):
                        with self.parsing(line):
                            shown = self.view("watch", start, now(), json.loads(line), held)
                            held = shown if changes else None
                        if self.rng.random() < 0.01:
                            await asyncio.sleep(2)

    async def status(self) -> Any:
        """The node's account of the cluster, or None."""
        with contextlib.suppress(*LOST):
            async with self.pool.connection(2) as connection:
                status, body = await connection.request("GET", "/v1/status")
            return json.loads(body) if status == 200 else None
        return None

    def accuse(self, slot: int, what: str) -> None:
        if what != "shunned":
            self.recorder.equivocators.add(slot)
        if (slot, what) not in self.accused:
            self.accused.add((slot, what))
            self.out.event("accusation", self.slot, slot, what)

    async def note_accusations(self) -> None:
        status = await self.status()
        for what in ("equivocators", "shunned") if status else ():
            for slot in status[what]:
                self.accuse(slot, what)

    async def note_metrics(self) -> None:
        with contextlib.suppress(*LOST):
            async with self.pool.connection(2) as connection:
                _, body = await connection.request("GET", "/metrics")
            text = body.decode()
            sent = Counter({kind: int(count) for kind, count in SENT.findall(text)})
            for kind, deed in DEEDS.items():
                if sent[kind] and not self.sent[kind]:
                    self.out.event("did", self.slot, deed)
            self.sent, self.sent_lately = sent, sent - self.sent
            if MUTED.search(text):
                self.out.event("did", self.slot, "mute")


class Recorder:
    def __init__(self, out: Writer, addresses: dict[int, Address], load: Load, rng: random.Random) -> None:
        self.out, self.load, self.rng = out, load, rng
        self.resting = False  # No load is sent, and an operation made by hand waits as long as it takes.
        self.equivocators: set[int] = set()  # As any node has named or marked them.
        self.clients: dict[int, Client] = {}
        self.loads: dict[Client, list[asyncio.Task[None]]] = {}
        self.group: asyncio.TaskGroup | None = None
        for slot, address in addresses.items():
            self.add(slot, 0, address)

    def add(self, slot: int, key: int, address: Address) -> None:
        """Drives one more process. The load on an earlier one for that slot goes on until `drop`."""
        client = self.clients[slot] = Client(slot, key, address, self)
        self.out.event("alive", [slot], now())
        self.loads[client] = []
        if self.group:
            self.drive(client, self.group)

    def drop(self, client: Client) -> None:
        for task in self.loads.pop(client):
            task.cancel()
        if self.clients[client.slot] is client:
            del self.clients[client.slot]

    def drive(self, client: Client, group: asyncio.TaskGroup) -> None:
        async def repeat(action: Callable[[], Coroutine[Any, Any, None]], rate: float, most: int) -> None:
            running: set[asyncio.Task[None]] = set()
            while rate:
                await asyncio.sleep(self.rng.uniform(0, 2 / rate))
                if len(running) < most and not self.resting:
                    running.add(task := group.create_task(action()))
                    task.add_done_callback(running.discard)

        self.loads[client] = [
            group.create_task(repeat(client.update, self.load.updates, MAX_IN_FLIGHT)),
            group.create_task(repeat(client.scan, self.load.scans, MAX_IN_FLIGHT)),
            group.create_task(repeat(client.scan_chosen, self.load.chosen_scans, MAX_IN_FLIGHT)),
            group.create_task(repeat(client.reserve, self.load.reservations, MAX_IN_FLIGHT)),
            group.create_task(repeat(client.watch, 4 if self.load.watch_ms else 0, 1)),
            group.create_task(repeat(client.note_accusations, 1, 1)),
            group.create_task(repeat(client.note_metrics, 1, 1)),
        ]

    async def run(self) -> None:
        """Runs until it is cancelled."""
        async with asyncio.TaskGroup() as self.group:
            for client in self.loads:
                self.drive(client, self.group)
            while True:
                self.out.event("alive", list(self.clients), now())
                await asyncio.sleep(1)
