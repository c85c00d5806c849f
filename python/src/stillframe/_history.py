"""What an archive answers. Every time is the archive's own word."""

from datetime import datetime

import msgspec

from ._totals import Totals
from ._types import View


class Gap(msgspec.Struct, frozen=True):
    """A span of which the archive knows nothing."""

    start: datetime = msgspec.field(name="from")
    until: datetime | None
    """`None` while it lasts."""
    cause: str


class PastView(msgspec.Struct, frozen=True):
    view: View
    seen_at: datetime
    gap: Gap | None
    """What was asked for may lie in this gap, so the fleet may have looked quite different."""


class KeptView(msgspec.Struct, frozen=True):
    """Names a view. Scan `at` its time to get it."""

    round: int
    id: str
    seen_at: datetime


class Sale(msgspec.Struct, frozen=True):
    """The very view on which a grant was made, or else the kept ones on both sides of it."""

    view: KeptView | None
    before: KeptView | None
    after: KeptView | None
    gap: Gap | None


class PastValue(msgspec.Struct, frozen=True):
    seen_at: datetime
    round: int
    seq: int
    value: bytes | None
    equivocated: bool = False
    void: bool = False
    lost: bool = False
    retired: bool = False


class PastTotals(Totals, frozen=True, kw_only=True):
    seen_at: datetime


class Amounts(msgspec.Struct, frozen=True):
    """What sites say that they have claimed. `claimed` is `given_back` plus `kept`."""

    claimed: int
    given_back: int
    kept: int
    undecided: int
    """Claims that were not marked as granted, though any may have been."""
    partial: bool
    """The amounts may be wrong: the archive missed something, it has expired, or a gap is open."""
    doubtful: bool
    """A site has listed more than its rating, or its key was caught lying."""


class SiteAmounts(Amounts, frozen=True):
    slot: int


class Ledger(Amounts, frozen=True):
    """The totals of a range of a pool's periods."""

    sites: tuple[SiteAmounts, ...]
    kept_from: datetime
    gaps: tuple[Gap, ...]


class LedgerRow(SiteAmounts, frozen=True):
    """One site's part of one period."""

    period: int
    proofs: tuple[datetime, ...]
    """The times of the views that show it."""


class ArchiveStatus(msgspec.Struct, frozen=True):
    recording: bool
    warnings: tuple[str, ...]
    first: KeptView | None
    last: KeptView | None
    views: int
    bytes: int
    gaps: tuple[Gap, ...]
    damaged: tuple[str, ...]
