"""The values that a node hands over while a scan waits for its quorum.

Such a value may never be saved. It leaves this module only when the end of a scan names it.
"""

from collections import Counter
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec

from ._types import Answer, Slot, View

# A larger stock is dropped when its scan ends, and the next scan is sent every value.
_KEPT_BYTES_MAX = 64 << 20
# A correct node hands over at most five values of a slot in one scan, or six after a disaster.
_PER_SLOT_MAX = 8
# A node sends a smaller view whole.
_VIEW_BYTES_MIN = 48 << 10

_Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class _Handed(msgspec.Struct, gc=False):
    slot: Annotated[int, msgspec.Meta(ge=0, le=65535)]
    seq: int
    digest: _Digest
    value: bytes


class _Named(msgspec.Struct, gc=False):
    """A slot in a scan's end. A digest stands for a value that was handed over."""

    slot: int
    seq: int
    value: bytes | None = None
    digest: bytes | None = None
    equivocated: bool = False
    void: bool = False


class _End(Answer, frozen=True):
    held: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{1,128}\Z")] | None = None


class Stock(msgspec.Struct, frozen=True):
    """What a client holds between scans. It never changes, so several scans can build on one."""

    token: str = "none"
    """The node's name for exactly these values."""
    values: Mapping[tuple[int, bytes], _Handed] = {}
    """By slot and digest, since a liar can have two values for one seq."""
    view: View | None = None
    """What the last scan returned. The next end lists only the slots that differ from it."""

    def headers(self) -> dict[str, str]:
        return {"stillframe-held": self.token}


class Intake:
    """What one scan has so far."""

    def __init__(self, stock: Stock) -> None:
        self._values, self._base = dict(stock.values), stock.view
        self._counts: Counter[int] = Counter()

    def add(self, item: dict[str, Any]) -> None:
        for handed in msgspec.convert(item.get("slots"), list[_Handed]):
            self._values[handed.slot, handed.digest] = handed
            self._counts[handed.slot] += 1
            if self._counts[handed.slot] > _PER_SLOT_MAX:
                raise msgspec.ValidationError(f"it has too many values of slot {handed.slot}")

    def finish(self, item: dict[str, Any]) -> tuple[View | None, Stock]:
        """The view that this end names, unless a value is lacking, and the next scan's stock."""
        end = msgspec.convert(item | {"slots": ()}, _End)
        slots, kept = [], {}
        for name in msgspec.convert(item.get("slots"), list[_Named]):
            if name.digest is not None:
                key = name.slot, name.digest
                if (handed := self._values.pop(key, None)) is None:
                    return None, Stock()
                kept[key], name.value = handed, handed.value
            slots.append(Slot(name.slot, name.seq, name.value, name.equivocated, name.void))
        view = msgspec.structs.replace(end, slots=tuple(slots)).whole(self._base)
        seqs = {slot.slot: slot.seq for slot in view.slots} if self._values else {}
        size = _size(view)
        for key, handed in self._values.items():
            if handed.seq > seqs.get(handed.slot, handed.seq):
                kept[key], size = handed, size + len(handed.value)
        return view, Stock(
            end.held, kept, view
        ) if end.held and size <= _KEPT_BYTES_MAX else Stock()


def is_large(view: View) -> bool:
    """Whether a node is likely to hand over the values of such a view."""
    return _size(view) >= _VIEW_BYTES_MIN


def _size(view: View) -> int:
    return sum([len(slot.value or b"") for slot in view.slots])
