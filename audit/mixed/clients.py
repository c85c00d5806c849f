"""The four ways to call a node. Each gives a status and the API's JSON, with whole views."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import queue
import select
import subprocess
import threading
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any, Protocol

import stillframe

from .record import NO_ANSWER, NOT_SENT, Event, name_of

Reply = tuple[int, Any]  # After a failure, the second is a message.
Views = Generator[Any, None, None]
WATCH_MS = 4000


class Client(Protocol):
    def call(self, call: str, ms: int, slots: str | None, value: bytes = b"") -> Reply:
        """`call` is update, scan or update-then-scan."""

    def watch(self, slots: str | None) -> Views: ...


def whole(answer: Any, held: Any) -> Any:
    if "since" not in answer:
        return answer
    assert answer["since"] == held["id"], "an answer builds on a view that the client did not name"
    changed = {row["slot"]: row for row in answer["slots"]}
    return answer | {"slots": [changed.get(row["slot"], row) for row in held["slots"]]}


def fields_of(view: Any, call: Event) -> Event:
    rows, more = view["slots"], {}
    if call.get("asks_all") and not call["choice"]:
        # The record would be too large with every slot that was never written.
        assert [row["slot"] for row in rows] == list(range(len(rows))), "a slot is missing"
        rows = [row for row in rows if row["seq"] or row["value"] or row["slot"] in call["whole"]]
        more = {"whole": [row["slot"] for row in rows]}
    values = [None if row["value"] is None else base64.b64decode(row["value"]) for row in rows]
    slots = [(row["slot"], row["seq"], name_of(value)) for row, value in zip(rows, values, strict=True)]
    marked = [row["slot"] for row in rows if row.get("void") or row.get("equivocated")]
    if convicted := [row["slot"] for row in rows if row.get("equivocated")]:
        more["convicted"] = convicted
    return {"round": view["round"], "id": view["id"][:16], "slots": slots, "marked": marked, **more}


class Http(threading.local):
    """Bare requests, with no floor. Each thread has its own connection."""

    def __init__(self) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", 7400, timeout=8)
        self.held: dict[str | None, Any] = {}

    def request(
        self, method: str, path: str, body: bytes | None = None, read: Callable[[bytes], Any] = json.loads
    ) -> Reply:
        connection, status = self.connection, NOT_SENT
        try:
            if not connection.sock or select.select([connection.sock], [], [], 0)[0]:
                connection.close()
                connection.connect()
            status = NO_ANSWER
            connection.request(method, path, body)
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, read(text) if answer.status == 200 else text.decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return status, repr(error)

    def call(self, call: str, ms: int, slots: str | None, value: bytes = b"", more: str = "") -> Reply:
        query = f"?timeout_ms={ms}{more}"
        if call == "update":
            return self.request("PUT", f"/v1/slot{query}", value)
        held = None if "proof" in more else self.held.pop(slots, None)
        query += f"&slots={slots}" * bool(slots) + (f"&since={held['id']}" if held else "")
        status, answer = self.request("GET" if call == "scan" else "POST", f"/v1/{call}{query}", value)
        if status == 200:
            answer = self.held[slots] = whole(answer, held)
        return status, answer

    def watch(self, slots: str | None) -> Views:
        connection, held = http.client.HTTPConnection("127.0.0.1", 7400, timeout=2), None
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            query = "?interval_ms=200&changes=true" + f"&slots={slots}" * bool(slots)
            connection.request("GET", f"/v1/watch{query}")
            answer = connection.getresponse()
            while answer.status == 200 and (line := answer.readline()).endswith(b"\n"):
                if line.strip():
                    yield (held := whole(json.loads(line), held))


class Python:
    def __init__(self) -> None:
        self.client = stillframe.Client()
        self.last: stillframe.View | None = None

    def call(self, call: str, ms: int, slots: str | None, value: bytes = b"") -> Reply:
        client, seconds = self.client, ms / 1000
        try:
            if call == "update":
                return 200, self.plain(client.update(value, timeout=seconds))
            if call == "scan":
                view = self.last = client.scan(timeout=seconds, slots=slots, since=self.last)
                return 200, json.loads(view.to_json())
            ack, view = client.update_then_scan(value, timeout=seconds, slots=slots, since=self.last)
            return 200, json.loads(view.to_json()) | {"update": self.plain(ack)}
        except stillframe.StillframeError as error:
            return NO_ANSWER if isinstance(error, stillframe.OutcomeUnknown) else NOT_SENT, str(error)

    @staticmethod
    def plain(ack: stillframe.Ack) -> Any:
        return {"slot": ack.slot, "seq": ack.seq, "superseded": ack.superseded}

    def watch(self, slots: str | None) -> Views:
        with contextlib.suppress(stillframe.StillframeError):
            for view in self.client.watch(interval=0.2, slots=slots):
                self.last = view
                yield json.loads(view.to_json())


class Rust:
    """One client in a process of `crates/client/examples/audit-client.rs`."""

    def __init__(self, program: Path) -> None:
        command = [program.parent / "examples/audit-client"]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.numbers, self.lock = itertools.count(), threading.Lock()
        self.replies: dict[int, queue.Queue[Reply]] = {}
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for number, status, body in map(json.loads, self.process.stdout or ()):
            if replies := self.replies.get(number):
                replies.put((status, body))
        raise RuntimeError("the Rust client has ended")

    def ask(self, **call: Any) -> Generator[Reply, None, None]:
        number = next(self.numbers)
        self.replies[number] = queue.Queue()
        with self.lock:
            print(json.dumps({"number": number, **call}), file=self.process.stdin, flush=True)
        try:
            while True:
                yield self.replies[number].get()
        finally:
            del self.replies[number]

    def call(self, call: str, ms: int, slots: str | None, value: bytes = b"") -> Reply:
        return next(self.ask(call=call, ms=ms, slots=slots, value=base64.b64encode(value).decode()))

    def watch(self, slots: str | None) -> Views:
        for status, view in self.ask(call="watch", ms=WATCH_MS, slots=slots):
            if status != 200:
                return
            yield view


class Commands:
    def __init__(self, program: Path) -> None:
        self.program, self.environment = program, dict(os.environ)

    def command(self, words: str, ms: int, slots: str | None) -> list[str]:
        words += f" --json --timeout-ms={ms}" + f" --slots={slots}" * bool(slots)
        return [str(self.program), *words.split()]

    def call(self, call: str, ms: int, slots: str | None, value: bytes = b"") -> Reply:
        command = self.command(call.replace("-then-", " --"), ms, slots)
        done = subprocess.run(command, env=self.environment, input=value, capture_output=True)
        if done.returncode:
            return {1: NOT_SENT, 3: NO_ANSWER}[done.returncode], done.stderr.decode()
        return 200, json.loads(done.stdout)

    def watch(self, slots: str | None) -> Views:
        command = self.command("watch --interval-ms=200 --count=20", WATCH_MS, slots)
        with subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as process:
            try:
                yield from (json.loads(line) for line in process.stdout or () if line.endswith(b"\n"))
            finally:
                process.kill()
