"""What a node answers."""

from bisect import bisect_left
from operator import attrgetter
from typing import Annotated

import msgspec


class Ack(msgspec.Struct, frozen=True):
    """An update is saved: every later scan shows `slot` at `seq` or above."""

    slot: int
    seq: int
    superseded: bool
    """A newer update from the same node was saved in this one's place, at `seq`."""


class Slot(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One node's value. A slot never written has seq 0 and value `None`."""

    slot: int
    seq: int
    value: bytes | None
    equivocated: bool = False
    """The slot's key provably signed two values for one seq."""
    void: bool = False
    """The slot was written, but its value is `None`. Its site may have promised anything."""


class Proof(msgspec.Struct, frozen=True, omit_defaults=True):
    """A quorum's signature on a view."""

    roster: int
    certificate: bytes
    equivocations: tuple[bytes, ...] = ()
    """For each slot that is marked `equivocated`, two entries that its key signed for one seq."""
    claims: tuple[bytes, ...] = ()
    """The sites' claims on pools, which are signed together with their values."""
    path: bytes | None = None
    """With chosen slots, the hashes that tie them to the certificate."""


class View(msgspec.Struct, frozen=True, omit_defaults=True):
    """Every slot, or each that was chosen, in order and at one instant."""

    round: int
    id: str
    slots: tuple[Slot, ...]
    proof: Proof | None = None
    retired: tuple[int, ...] = ()
    """Slots whose sites have left the roster. Each keeps its last value."""
    restarted: int | None = None
    """The roster that the last restart after a disaster began. Earlier updates may be lost."""
    chosen: str | None = None
    """If present, `slots` lists only these. The round and the id are the whole view's."""
    lost: tuple[int, ...] = ()
    """Slots whose newest value that restart lost. They have none until they are written."""

    def slot(self, number: int) -> Slot:
        """The slot with that number. Raises `KeyError` if it is not listed."""
        if (place := _place_of(number, self.slots)) is None:
            raise KeyError(number)
        return self.slots[place]

    def to_json(self) -> bytes:
        """The view as `stillframe verify` reads it, if it was asked for with `proof=True`."""
        return msgspec.json.encode(self)


class NewKey(msgspec.Struct, frozen=True):
    """A slot whose key has been replaced."""

    slot: int
    from_seq: int
    """A value at a lower seq was signed by an earlier key."""


class Status(msgspec.Struct, frozen=True):
    """How a node is doing."""

    slot: int
    """The slot that this node owns."""
    ready: bool
    summary: str
    warnings: tuple[str, ...]
    members: int
    quorum: int
    margin: int
    """How many more nodes may fail while a quorum is left that was not caught lying."""
    unheard: tuple[int, ...]
    equivocators: tuple[int, ...]
    rekeyed: tuple[NewKey, ...] = ()
    kind: str = "voter"
    """Or `follower`, `light` or `observer`. Those know no others, and give a `margin` of 0."""
    slots: int = 0
    followers: int = 0
    light: int = 0
    observers: int = 0
    unheard_followers: tuple[int, ...] = ()
    """Followers that no voter has heard for 5 s."""


class Answer(View, frozen=True):
    since: str | None = None
    """If present, `slots` lists only those that differ from the view with this id."""

    def whole(self, held: View | None) -> View:
        slots = self.slots
        if self.since is not None:
            if held is None or held.id != self.since:
                raise msgspec.ValidationError("it builds on an unknown view")
            slots = _merged(held.slots, self.slots)
        return View(
            self.round,
            self.id,
            slots,
            self.proof,
            self.retired,
            self.restarted,
            self.chosen,
            self.lost,
        )


def _merged(held: tuple[Slot, ...], changes: tuple[Slot, ...]) -> tuple[Slot, ...]:
    if len(changes) == len(held) and [it.slot for it in changes] == [it.slot for it in held]:
        return changes
    slots = [_unmarked(it) if it.equivocated else it for it in held]
    for change in changes:
        if (place := _place_of(change.slot, held)) is None:
            raise msgspec.ValidationError(f"slot {change.slot} is out of place")
        slots[place] = change
    return tuple(slots)


def _place_of(number: int, slots: tuple[Slot, ...]) -> int | None:
    # That is its place unless some were chosen.
    if 0 <= number < len(slots) and slots[number].slot == number:
        return number
    place = bisect_left(slots, number, key=attrgetter("slot"))
    return place if place < len(slots) and slots[place].slot == number else None


def _unmarked(slot: Slot) -> Slot:
    """A node always lists a slot that it marks, and does not know what marks its client holds."""
    return msgspec.structs.replace(slot, equivocated=False)


class UpdatedAnswer(Answer, frozen=True, kw_only=True):
    update: Ack


class Issued(msgspec.Struct):
    ticket: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]+\.[0-9]{1,20}$")]


class Problem(msgspec.Struct):
    error: str
    message: str


class Belated(Problem):
    """Ends an answer whose head has been sent already."""

    status: int
