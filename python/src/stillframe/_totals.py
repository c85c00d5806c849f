"""Totals: the sum of one field of the slots' JSON values."""

import math

import msgspec

from ._choice import Slots, spell
from ._transport import Query


class Sum(msgspec.Struct, frozen=True, kw_only=True, repr_omit_defaults=True):
    """The total of some slots. Each is in exactly one count, which docs/totals.md explains."""

    total: int | float
    """The node adds exactly. A sum that is not whole is then the nearest float."""
    counted: int
    invalid: int
    least: int | float | None = None
    least_slot: int | None = None
    greatest: int | float | None = None
    greatest_slot: int | None = None
    retired: int = 0
    equivocated: int = 0
    void: int = 0
    lost: int = 0
    unwritten: int = 0
    stale: int = 0
    undated: int = 0
    unbounded: int = 0
    too_low: int = 0
    too_high: int = 0


class Totals(Sum, frozen=True, kw_only=True):
    """The total of all the chosen slots in one view, and with `by`, that of each group."""

    round: int
    groups: dict[str, Sum] = {}
    ungrouped: Sum | None = None
    """The slots that lack the label, if there are any."""


def total_query(
    field: str,
    by: str | None,
    slots: Slots | None,
    least: float | None,
    most: float | None,
    bound_by: str | None,
    max_age: float | None,
) -> Query:
    query = {
        "field": field,
        "by": by,
        "slots": spell(slots),
        "min": least,
        "max": most,
        "bound_by": bound_by,
        "max_age_ms": None if max_age is None else math.ceil(max_age * 1000),
    }
    return {key: str(value) for key, value in query.items() if value is not None}
