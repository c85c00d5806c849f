"""The record: one JSON event a line, which any process of the run may add to."""

import hashlib
import json
import os
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Events = defaultdict[str, list[Event]]  # By kind.

NOT_SENT, NO_ANSWER = -1, 0  # In place of an HTTP status.
OPEN_PERIODS = 5  # So a period outlasts a fault, and a claim that the fault erased is sold again.
PERIOD_SECONDS = 3
BEGAN, BEGAN_BY_THE_WALL = time.monotonic(), time.time()


def now() -> float:
    return round(time.monotonic() - BEGAN, 6)


def period() -> int:
    return int(now() / PERIOD_SECONDS)


def name_of(value: bytes | None) -> str | None:
    return None if value is None else hashlib.blake2b(value, digest_size=6).hexdigest()


class Record:
    def __init__(self, path: Path) -> None:
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add(self, kind: str, **fields: Any) -> None:
        event = {"kind": kind, "end": now(), **fields}
        os.write(self.file, json.dumps(event, separators=(",", ":")).encode() + b"\n")

    def complain(self, rule: str, what: str) -> None:
        self.add("complaint", rule=rule, what=what)


class Tail:
    """Follows a record while it grows."""

    def __init__(self, path: Path) -> None:
        self.file, self.rest = path.open("rb"), b""

    def read(self) -> list[Event]:
        *lines, self.rest = (self.rest + self.file.read()).split(b"\n")
        return [json.loads(line) for line in lines]


def read(path: Path) -> Events:
    events: Events = defaultdict(list)
    with path.open() as lines:
        for event in map(json.loads, lines):
            if "slots" in event:
                event["slots"] = {slot: (seq, value) for slot, seq, value in event["slots"]}
            events[event["kind"]].append(event)
    return events
