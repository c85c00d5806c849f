"""The values that a node hands over while a scan waits for its quorum.

Such a value may never be saved. It leaves this module only when the end of a scan names it.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress
from operator import attrgetter, gt
from typing import Annotated, Any

import msgspec

from ._choice import SLOT_MAX
from ._types import Answer, Slot, View

# A larger stock is dropped when its scan ends, and the next scan is sent every value.
_KEPT_BYTES_MAX = 64 << 20
# A correct node hands over at most five values of a slot in one scan, or six after a disaster.
_PER_SLOT_MAX = 8
# A node sends a smaller view whole.
_VIEW_BYTES_MIN = 48 << 10
# With fewer slots, changes save less than the whole answer that a node prepares for all clients.
_KEPT_SLOTS_MIN = 1000

_UNEVEN = "its lists differ in length"
_Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class _Names(msgspec.Struct):
    """Lists side by side, with a member for each value."""

    numbers: list[Annotated[int, msgspec.Meta(ge=0, le=SLOT_MAX)]]
    seqs: list[int]
    digests: list[_Digest]

    def __post_init__(self) -> None:
        if not len(self.numbers) == len(self.seqs) == len(self.digests):
            raise ValueError(_UNEVEN)


class _Handed(_Names):
    values: Annotated[list[bytes], msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        super().__post_init__()
        if len(self.values) != len(self.numbers):
            raise ValueError(_UNEVEN)

    def above(self, seqs: Mapping[int, int]) -> "_Handed | None":
        """The values whose seqs are above those that their slots have in `seqs`, if any are."""
        are_later = list(map(gt, self.seqs, map(seqs.get, self.numbers, self.seqs)))
        if not any(are_later):
            return None
        return _Handed(*(list(compress(it, are_later)) for it in msgspec.structs.astuple(self)))


class _Named(_Names):
    """The slots of a scan's end whose values were handed over."""

    equivocated: set[int]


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

    @classmethod
    def of(cls, view: View) -> "Stock":
        """What to hold after a scan whose values were too small to be handed over."""
        is_kept = len(view.slots) >= _KEPT_SLOTS_MIN and _view_size(view) <= _KEPT_BYTES_MAX
        return cls(view=view if is_kept else None)

    def headers(self) -> dict[str, str]:
        return {"stillframe-held": self.token}


class Intake:
    """What one scan has so far."""

    def __init__(self, stock: Stock) -> None:
        self._values, self._handed, self._base = dict(stock.values), list(stock.later), stock.view
        self._counts: Counter[int] = Counter()

    def add(self, item: dict[str, Any]) -> None:
        handed = msgspec.convert(item, _Handed)
        self._handed.append(handed)
        self._values.update(zip(handed.digests, handed.values, strict=True))
        self._counts.update(handed.numbers)
        if max(map(self._counts.__getitem__, handed.numbers), default=0) > _PER_SLOT_MAX:
            [(most, _)] = self._counts.most_common(1)
            raise msgspec.ValidationError(f"it has too many values of slot {most}")

    def finish(self, item: dict[str, Any]) -> tuple[View | None, Stock]:
        """The view that this end names, unless a value is lacking, and the next scan's stock."""
        end, names = msgspec.convert(item, _End), msgspec.convert(item, _Named)
        try:
            values = list(map(self._values.__getitem__, names.digests))
        except KeyError:
            return None, Stock()
        marks = map(names.equivocated.__contains__, names.numbers)
        slots = tuple(map(Slot, names.numbers, names.seqs, values, marks))
        if end.slots:
            slots = tuple(sorted(slots + end.slots, key=attrgetter("slot")))
        view = msgspec.structs.replace(end, slots=slots).whole(self._base)
        seqs = {slot.slot: slot.seq for slot in view.slots}
        later = [above for handed in self._handed if (above := handed.above(seqs))]
        size = _view_size(view) + sum(_size(it.values) for it in later)
        if not end.held or size > _KEPT_BYTES_MAX:
            return view, Stock()
        kept = dict(zip(names.digests, values, strict=True))
        for handed in later:
            kept.update(zip(handed.digests, handed.values, strict=True))
        return view, Stock(end.held, kept, later, view)


def is_large(view: View) -> bool:
    """Whether a node is likely to hand over the values of such a view."""
    return _view_size(view) >= _VIEW_BYTES_MIN


def _view_size(view: View) -> int:
    return _size([slot.value for slot in view.slots])


def _size(values: Iterable[bytes | None]) -> int:
    return sum(map(len, filter(None, values)))
