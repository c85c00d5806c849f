"""A choice of slots."""

import itertools
import operator
import re
from collections.abc import Iterable

Slots = str | Iterable[int]
"""The slots' numbers, or text such as `"0-19,40"`."""

SLOT_MAX = 999_999
"""No cluster can have a slot with a higher number."""
_RUN = re.compile(r"\s*([0-9]+)\s*(?:-\s*([0-9]+)\s*)?")


def spell(slots: Slots | None) -> str | None:
    """The choice as a node writes it, so that equal choices are equal text."""
    if slots is None:
        return None
    if isinstance(slots, str):
        slots = itertools.chain.from_iterable(map(_run, slots.strip().rstrip(",").split(",")))
    runs: list[list[int]] = []
    for slot in sorted(set(map(_number, slots))):
        if runs and runs[-1][1] + 1 == slot:
            runs[-1][1] = slot
        else:
            runs.append([slot, slot])
    if not runs:
        raise ValueError("slots must name at least one slot")
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in runs)


def _run(text: str) -> range:
    match = _RUN.fullmatch(text)
    if match is None or not (run := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise ValueError(f"{text!r} is no slot or rising range of slots: write them as 0-19,40")
    return run


def _number(slot: int) -> int:
    if not 0 <= (number := operator.index(slot)) <= SLOT_MAX:
        raise ValueError(f"there is no slot {number}")
    return number
