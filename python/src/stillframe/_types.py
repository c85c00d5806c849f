"""What a node answers."""

import msgspec


class Ack(msgspec.Struct, frozen=True):
    """An update is saved: every later scan shows `slot` at `seq` or above."""

    slot: int
    seq: int
    superseded: bool
    """A newer update from the same node was saved in this one's place, at `seq`."""


class Slot(msgspec.Struct, frozen=True, gc=False):
    """One node's value. A slot never written has seq 0 and value `None`."""

    slot: int
    seq: int
    value: bytes | None


class Proof(msgspec.Struct, frozen=True):
    """A quorum's signature on a view."""

    roster: int
    certificate: bytes


class View(msgspec.Struct, frozen=True, omit_defaults=True):
    """Every slot, in order, at one instant."""

    round: int
    id: str
    slots: tuple[Slot, ...]
    proof: Proof | None = None
    retired: tuple[int, ...] = ()
    """Slots whose sites have left the roster. Each keeps its last value."""

    def to_json(self) -> bytes:
        """The view as `stillframe verify` reads it, if it was asked for with `proof=True`."""
        return msgspec.json.encode(self)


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
    """How many more nodes may fail before the cluster stalls."""
    unheard: tuple[int, ...]
    equivocators: tuple[int, ...]


class UpdatedView(View, frozen=True, kw_only=True):
    update: Ack


class Problem(msgspec.Struct):
    error: str
    message: str
