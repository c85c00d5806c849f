"""The record file, and the history that one or more of them make.

A file is a series of frames. Each holds one JSON event of a deflate stream that restarts whenever a
recorder does. Every event is written at once, and an update before it is sent, so a recorder may be
killed at any moment. Times are microseconds of the machine's wall clock.
"""

import hashlib
import json
import time
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NO_ANSWER = 0  # In place of an HTTP status.
RESTART = bytes(3)  # An empty frame.
ROSTER_SPAN = 2**36  # The rounds and seqs of roster k start at k times this.
SYNC_TAIL = b"\0\0\xff\xff"  # Ends every flushed block, so it need not be stored.

Entry = tuple[int, str]  # A seq and its value's digest, which is empty for no value.
VOID = "void"  # In place of the digest, where two values for one seq were both taken in.


def now() -> int:
    return time.time_ns() // 1000


def digest(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:12]


def frames(data: bytes) -> Iterator[bytes]:
    at = 0
    while (end := at + 3 + int.from_bytes(data[at : at + 3])) <= len(data):
        yield data[at + 3 : end]
        at = end


class Writer:
    def __init__(self, path: Path) -> None:
        self.file = path.open("ab", buffering=0)
        self.file.truncate(sum(3 + len(frame) for frame in frames(path.read_bytes())))
        self.file.write(RESTART)
        self.deflate = zlib.compressobj(3, wbits=-15)
        self.told: dict[tuple[int, int], str] = {}
        self.updates = 0

    def event(self, *fields: Any) -> None:
        text = json.dumps(fields, separators=(",", ":")).encode()
        frame = (self.deflate.compress(text) + self.deflate.flush(zlib.Z_SYNC_FLUSH))[: -len(SYNC_TAIL)]
        self.file.write(len(frame).to_bytes(3) + frame)

    def update(self, node: int, key: int, value: bytes, lane: int = 0) -> int:
        """Notes an update that is about to be sent, and returns its number."""
        self.event("update", node, key, now(), digest(value), lane)
        self.updates += 1
        return self.updates - 1

    def view(self, head: list[Any], round_: int, view_id: str, entries: Sequence[Entry]) -> None:
        """Notes a view, with only those digests that the file does not have yet."""
        if len(self.told) > 200_000:
            self.told.clear()
        news = []
        for slot, (seq, value) in enumerate(entries):
            news.append(0 if self.told.get((slot, seq)) == value else value)
            self.told[slot, seq] = value
        self.event("view", head, round_, view_id[:12], [round_ - seq for seq, _ in entries], news)


@dataclass(slots=True)
class Update:
    clock: int
    node: int
    key: int  # The first roster to list the key of the process that it was sent to.
    start: int
    value: str
    lane: tuple[int, int] | None  # The HTTP/2 connection, on which `number` gives the order.
    number: int
    end: int = 0
    status: int = NO_ANSWER
    seq: int = 0
    superseded: bool = False


@dataclass(slots=True)
class View:
    clock: int
    node: int
    kind: str  # scan, since, cbor, ahead, proof, update-then-scan or watch
    start: int  # For a watch, when the stream began.
    end: int
    own_seq: int  # For update-then-scan, the acknowledged seq.
    round: int
    id: str
    slots: int  # How many it listed. Slots that were added later follow, as never written.
    retired: list[int]
    seqs: tuple[int, ...]
    values: tuple[str, ...]


@dataclass(slots=True)
class Part:
    """A scan of chosen slots."""

    clock: int
    node: int
    start: int
    end: int
    entries: dict[int, Entry]


@dataclass(slots=True)
class Grant:
    node: int
    period: int
    amount: int


@dataclass(slots=True)
class Roster:
    """What the operator signed."""

    number: int
    slots: int
    retired: list[int]
    shut_out: list[int]  # The slots whose keys this change retired or replaced.
    signed: int
    in_force: int | None = None  # When `roster submit` succeeded.


@dataclass(slots=True)
class Window:
    """A time in which nodes must finish operations ("served"), or must not ("cut")."""

    kind: str
    nodes: list[int]
    start: int
    end: int
    why: str


@dataclass
class History:
    updates: list[Update] = field(default_factory=list)
    views: list[View] = field(default_factory=list)
    parts: list[Part] = field(default_factory=list)
    grants: list[Grant] = field(default_factory=list)
    # The node and the time of each reservation's start and end, and of each start of a process.
    claims: list[tuple[int, int]] = field(default_factory=list)
    starts: list[tuple[int, int]] = field(default_factory=list)
    # Openings that got `writer_forgotten` with no start since their scan: node, the scan's roster, when.
    forgotten: list[tuple[int, int, int]] = field(default_factory=list)
    windows: list[Window] = field(default_factory=list)
    rosters: dict[int, Roster] = field(default_factory=dict)
    errors: list[tuple[int, int, str]] = field(default_factory=list)  # node, status, code
    accusations: list[tuple[int, int, str]] = field(default_factory=list)  # accuser, accused, of what
    complaints: list[tuple[int, str, str]] = field(default_factory=list)  # node, rule, what was seen
    deeds: set[tuple[int, str]] = field(default_factory=set)  # node, and "collect", "poll" or "mute"
    last_seen: dict[int, int] = field(default_factory=dict)  # When each node's recorder last ran.


def read(paths: Sequence[Path]) -> History:
    """Merges files. Each has a clock of its own."""
    history = History()
    for clock, path in enumerate(paths):
        for frame in frames(path.read_bytes()):
            if not frame:
                inflate, first = zlib.decompressobj(wbits=-15), len(history.updates)
                told: dict[tuple[int, int], str] = {}
                continue
            match json.loads(inflate.decompress(frame + SYNC_TAIL)):
                case ["update", node, key, start, value, lane]:
                    number = len(history.updates)
                    history.updates.append(
                        Update(clock, node, key, start, value, (first, lane) if lane else None, number)
                    )
                case ["outcome", number, end, status, seq, superseded]:
                    update = history.updates[first + number]
                    update.end, update.status, update.seq, update.superseded = end, status, seq, superseded
                case ["view", [node, kind, start, end, own_seq, retired], round_, view_id, lags, news]:
                    seqs = tuple(round_ - lag for lag in lags)
                    told.update(
                        (key, new) for key, new in zip(enumerate(seqs), news, strict=True) if new != 0
                    )
                    values = tuple(told[key] for key in enumerate(seqs))
                    head = (clock, node, kind, start, end, own_seq, round_, view_id)
                    history.views.append(View(*head, len(seqs), retired, seqs, values))
                case ["part", node, start, end, rows]:
                    entries = {slot: (seq, value) for slot, (seq, value) in rows}
                    history.parts.append(Part(clock, node, start, end, entries))
                case ["roster", number, *fields]:
                    history.rosters[number] = Roster(number, *fields)
                case ["in-force", number, at]:
                    history.rosters[number].in_force = at
                case ["grant", *fields]:
                    history.grants.append(Grant(*fields))
                case ["claim", node, at]:
                    history.claims.append((node, at))
                case ["start", node, at]:
                    history.starts.append((node, at))
                case ["forgotten", node, roster, at]:
                    history.forgotten.append((node, roster, at))
                case ["window", *fields]:
                    history.windows.append(Window(*fields))
                case ["error", node, status, code]:
                    history.errors.append((node, status, code))
                case ["accusation", node, accused, what]:
                    history.accusations.append((node, accused, what))
                case ["did", node, what]:
                    history.deeds.add((node, what))
                case ["complaint", node, rule, text]:
                    history.complaints.append((node, rule, text))
                case ["alive", nodes, at]:
                    history.last_seen.update(dict.fromkeys(nodes, at))
                case event:
                    raise ValueError(f"{path} holds an unknown event: {event}")
    slots = max((view.slots for view in history.views), default=0)
    for view in history.views:
        view.seqs += (0,) * (slots - view.slots)
        view.values += ("",) * (slots - view.slots)
    return history
