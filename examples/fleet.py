"""What one site can believe of the others' telemetry."""

import math
import time
from typing import Literal

import msgspec

import stillframe

SILENT_SECONDS = 2.0
"""A value that has not changed for this long no longer describes its site."""

State = Literal["live", "silent", "lying", "retired"]


class Message(msgspec.Struct):
    at_ms: int | None
    """When the topic's last live message came."""
    json: msgspec.Raw = msgspec.Raw()
    text: str | None = None
    base64: str | None = None

    def is_present(self) -> bool:
        """What is only under `retained` or `before` may have been replaced since."""
        return bool(self.json) or self.text is not None or self.base64 is not None


class Bridged(msgspec.Struct, forbid_unknown_fields=True):
    """A value that `stillframe mqtt` wrote."""

    at_ms: int
    connected: bool
    topics: dict[str, Message]


def arrivals(value: bytes | None, seconds: float = math.inf) -> set[tuple[str, int]] | None:
    """A bridge's present topics of the last `seconds`, or None if the value is no bridge's."""
    try:
        bridged = msgspec.json.decode(value or b"", type=Bridged)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None
    return {
        (topic, it.at_ms)
        for topic, it in bridged.topics.items()
        if it.is_present() and it.at_ms is not None and bridged.at_ms - it.at_ms < 1000 * seconds
    }


def has_news(old: bytes | None, new: bytes | None) -> bool:
    """Of a bridge only new messages count, since it writes on when its devices are dead."""
    if old == new:
        return False
    heard = arrivals(new, SILENT_SECONDS)
    return heard is None or not heard <= (arrivals(old) or set())


class Fleet:
    """The newest view, and how long ago each of its values last changed."""

    def __init__(self) -> None:
        self.view = stillframe.View(round=0, id="0" * 64, slots=())
        self.equivocators: tuple[int, ...] = ()
        """From the node's status."""
        self._began = -math.inf
        self._changed: dict[int, float] = {}

    def observe(self, view: stillframe.View, began: float) -> None:
        """Takes the scan that followed the last one, and began at that `time.monotonic()`."""
        # Seqs would not do: a dead agent's value may be signed again. A change is dated as early
        # as it can have been, so that no value passes for new after a gap between scans.
        for old, new in zip(self.view.slots, view.slots, strict=False):
            if has_news(old.value, new.value):
                self._changed[new.slot] = self._began
        self.view, self._began = view, began

    def state(self, slot: stillframe.Slot) -> State:
        """Only a live site's telemetry should be acted on."""
        if slot.slot in self.view.retired:
            return "retired"
        if slot.void or slot.equivocated or slot.slot in self.equivocators:
            return "lying"
        if slot.slot in self.view.lost:
            return "silent"
        age = time.monotonic() - self._changed.get(slot.slot, -math.inf)
        return "live" if age < SILENT_SECONDS else "silent"
