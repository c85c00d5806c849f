"""What a node answers about reservations."""

import msgspec


class Reservation(msgspec.Struct, frozen=True, omit_defaults=True):
    """The answer to a claim. It is true only if the claim was granted."""

    granted: bool
    slot: int
    pool: str
    period: int
    amount: int
    id: str
    """The caller's, or else one that the node drew. Giving back takes it."""
    reason: str | None = None
    """Why it was not granted, as a code that docs/reservations.md lists."""
    message: str | None = None
    receipt: str | None = None
    """What the site signed for a grant."""

    def __bool__(self) -> bool:
        return self.granted

    def to_json(self) -> bytes:
        """The grant as `stillframe verify` reads it."""
        # JavaScript and jq would round a larger number.
        period = self.period if self.period < 2**53 else str(self.period)
        return msgspec.json.encode(msgspec.to_builtins(self) | {"period": period})


def reservation_in(answer: dict[str, object]) -> Reservation:
    """A node sends a large period as text."""
    period = answer.get("period")
    if isinstance(period, str) and period.isdecimal():
        period = int(period)
    return msgspec.convert(answer | {"period": period}, Reservation)


class Holder(msgspec.Struct, frozen=True):
    slot: int
    amount: int
    basis: str
    """It is "claimed", or says why the site counts in full: "dropped", "in_doubt" or "lying"."""


class Room(msgspec.Struct, frozen=True):
    """One period of a pool, in a fresh scan. Only a reservation keeps it so."""

    round: int
    limit: int
    free: int
    available: int
    """The part of `free` that this site's rating lets it claim."""
    lost: bool
    """A restart after a disaster may have lost claims on the period, so nothing is free."""
    sites: tuple[Holder, ...]


class Kept(msgspec.Struct):
    kept: int
