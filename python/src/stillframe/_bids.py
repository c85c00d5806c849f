"""Bids, and what a node answers about them and about pools."""

from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")


class Leg(msgspec.Struct, frozen=True):
    """Amounts of one pool, one for each period from `first` on. A 0 claims nothing."""

    pool: str
    first: int = msgspec.field(name="from")
    amounts: Sequence[int]


class Short(msgspec.Struct, frozen=True):
    """A period in which a bid did not fit."""

    pool: str
    period: int
    asked: int
    free: int
    """The most that the bid could have had there."""
    reason: str


class Decision(msgspec.Struct, frozen=True, omit_defaults=True):
    """The answer to a bid. It is true only if all of the legs were granted."""

    granted: bool
    slot: int
    id: str
    """The caller's, or else one that the node drew. Giving back takes it."""
    legs: tuple[Leg, ...]
    reason: str | None = None
    """Why it was not granted, as a code that docs/reservations.md lists."""
    message: str | None = None
    short: tuple[Short, ...] = ()
    receipt: str | None = None
    """What the site signed for a grant."""

    def __bool__(self) -> bool:
        return self.granted

    def to_json(self) -> bytes:
        """The grant as `stillframe verify` reads it."""
        return msgspec.json.encode(self)


class Remainder(msgspec.Struct, frozen=True, omit_defaults=True):
    """What stays of a bid after a give-back. It never rises."""

    slot: int
    id: str
    kept: int
    """In all of `legs` together."""
    legs: tuple[Leg, ...]
    """They leave out any period that the site no longer lists."""
    receipt: str | None = None
    partial: bool = False
    """More may have stayed in periods that the site no longer lists."""
    unsure: bool = False
    """What stays may never have been granted, or is in doubt."""

    def to_json(self) -> bytes:
        """The give-back as `stillframe verify` reads it."""
        return msgspec.json.encode(self)


class Holding(msgspec.Struct, frozen=True):
    """A bid or a reservation that a site still holds."""

    id: str | None
    """None for a reservation of which the site has kept only a hash of the id."""
    legs: tuple[Leg, ...]
    state: str
    """It is "granted", "kept" after a give-back, or "unsure": repeat that before you sell it."""
    reservation: bool


class Holdings(msgspec.Struct):
    bids: list[Holding]


class Outlook(msgspec.Struct, frozen=True):
    """A range of one pool's periods, in one fresh scan. Each list has an item for each period."""

    round: int
    pool: str
    first: int = msgspec.field(name="from")
    limit: list[int]
    taken: list[int | None]
    """What all sites count for, or None if that is no longer known."""
    free: list[int | None]
    available: list[int]
    """The most that this site could be granted."""
    state: list[str]
    """It is "exact", or why not: "not_open", "in_doubt", "lying", "over", "dropped" or "lost"."""


class Span(msgspec.Struct, frozen=True):
    """Periods that have a limit of their own, both included."""

    first: int = msgspec.field(name="from")
    until: int
    limit: int


class Doubt(msgspec.Struct, frozen=True):
    cause: str
    """It is "key", "restart" or "ratings"."""
    slot: int | None
    roster: int
    free_from: int | None
    """It is on every period before this one, or on all."""


class Usage(msgspec.Struct, frozen=True):
    """How a pool stands over the periods that are open."""

    first: int | None = msgspec.field(name="from")
    until: int | None
    sold: int
    peak_percent: int
    blocked: int
    """In so many, a site counts at its full rating, or nothing is granted."""
    oversold: int


class Pool(msgspec.Struct, frozen=True):
    name: str
    limit: int
    other_limits: tuple[Span, ...]
    rating: int
    """This site's."""
    sites: int
    periods: int
    """How many are open at once, if it has no calendar."""
    period_seconds: int | None
    """With a calendar, a time's period is its timestamp divided by this."""
    ahead: int | None
    open_until: int | None
    doubts: tuple[Doubt, ...]
    usage: Usage | None
    """None at a node that holds no whole view, such as a light site."""


class Pools(msgspec.Struct):
    pools: list[Pool]


def answer_in(answer: dict[str, Any], kind: type[T]) -> T:
    """A node sends a large period as text."""
    return msgspec.convert(answer, kind, strict=False)
