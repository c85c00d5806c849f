"""The values that a node hands over while a scan waits for its quorum.

Such a value may never be saved. It leaves this module only when the end of a scan names it.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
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
    values: Mapping[bytes, bytes] = {}
    """By digest, since a liar can have two values for one seq."""
    later: Sequence[_Handed] = ()
    """Those of them whose seqs are above the view's."""
    view: View | None = None
    """What the last scan returned. The next end lists only the slots that differ from it."""

    def headers(self) -> dict[str, str]:
        return {"stillframe-held": self.token}


class Intake:
    """What one scan has so far."""

    def __init__(self, stock: Stock) -> None:
        self._values, self._handed, self._base = dict(stock.values), list(stock.later), stock.view
        self._counts: Counter[int] = Counter()

    def add(self, item: dict[str, Any]) -> None:
        handed = msgspec.convert(item.get("slots"), list[_Handed])
        self._handed += handed
        self._values |= {it.digest: it.value for it in handed}
        self._counts.update(slots := [it.slot for it in handed])
        if (
            self._counts[most := max(slots, key=self._counts.__getitem__, default=0)]
            > _PER_SLOT_MAX
        ):
            raise msgspec.ValidationError(f"it has too many values of slot {most}")

    def finish(self, item: dict[str, Any]) -> tuple[View | None, Stock]:
        """The view that this end names, unless a value is lacking, and the next scan's stock."""
        end = msgspec.convert(item | {"slots": ()}, _End)
        names = msgspec.convert(item.get("slots"), list[_Named])
        try:
            kept = {it.digest: self._values[it.digest] for it in names if it.digest is not None}
        except KeyError:
            return None, Stock()
        slots = [
            Slot(
                it.slot, it.seq, kept[it.digest] if it.digest else it.value, it.equivocated, it.void
            )
            for it in names
        ]
        view = msgspec.structs.replace(end, slots=tuple(slots)).whole(self._base)
        seqs = {slot.slot: slot.seq for slot in view.slots}
        later = [it for it in self._handed if it.seq > seqs.get(it.slot, it.seq)]
        if not end.held or _size(view.slots) + _size(later) > _KEPT_BYTES_MAX:
            return view, Stock()
        kept |= {it.digest: it.value for it in later}
        return view, Stock(end.held, kept, later, view)


def is_large(view: View) -> bool:
    """Whether a node is likely to hand over the values of such a view."""
    return _size(view.slots) >= _VIEW_BYTES_MIN


def _size(slots: Sequence[Slot | _Handed]) -> int:
    return sum([len(slot.value or b"") for slot in slots])
