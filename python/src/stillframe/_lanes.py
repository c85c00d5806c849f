"""Limits how many calls of one kind are at the node, and yet builds no backlog.

A newer update supersedes an older one, and a scan that began later is fresh enough for an earlier
one. So when a place is free, the newest call that waits takes it, and the others share its answer.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable, Hashable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, TypeVar

from ._errors import Unavailable

T = TypeVar("T")

CALLS_MAX = 100
"""Each holds a connection, of which a node takes 1,024."""

LARGE_PLACES_MIN, LARGE_PLACES_MAX = 2, 8
"""With the same key. Each scan that is out is sent every value that has changed since the last one
ended, so scans of large views that piled up after a pause would cost ever more, and stay late.

A node on a long link needs more, so they follow the least time that a scan has lately taken. That
holds only while answers come at 100 Mbit/s, since scans that share a thin link all end late."""

_LEAST_SECONDS_PER_PLACE = 0.02
_LEAST_KEPT_SECONDS = 60.0
_WIDE_SECONDS = 5.0
_WIDE_BYTES_PER_SECOND = 12.5e6
_TIMED_BYTES_MIN = 16 << 10

# Those may be slow, stuck or too hasty to succeed, so a call waits only so long for one of them.
_PATIENCE_SHARE = 0.2
_PATIENCE_SECONDS_MAX = 1.0
# Past this, a lane forgets the sizes of the other keys' answers.
_KEYS_MAX = 64


@dataclass
class _Call:
    turn: asyncio.Future[Any]
    """It gets a later call's answer, or `None` for a place."""
    deadline: float
    seconds: float
    moved_at: float = -math.inf
    """When a part of its own answer last came."""
    is_wide: bool = False
    """Whether any part has shown the link to be wide."""


_SENT: ContextVar[_Call | None] = ContextVar("sent", default=None)


def note_progress(size: int) -> None:
    """Call this for each part of an answer. It counts only within `Lane.run`."""
    if call := _SENT.get():
        gap, call.moved_at = _now() - call.moved_at, _now()
        call.is_wide |= size >= max(_TIMED_BYTES_MIN, gap * _WIDE_BYTES_PER_SECOND)


@dataclass
class _Group:
    """Calls of which a later one can answer for an earlier one, by their rising numbers."""

    waiting: dict[int, _Call] = field(default_factory=dict)
    sent: dict[int, _Call] = field(default_factory=dict)
    failure: Unavailable | None = None
    """Why the last call that failed could not be served."""


class Lane:
    def __init__(self, is_large: Callable[[Any], bool] | None = None) -> None:
        self._numbers = itertools.count()
        self._groups: dict[Hashable, _Group] = {}
        self._places = CALLS_MAX
        self._is_large = is_large
        # For the keys whose last call succeeded.
        self._limits: dict[Hashable, int] = {}
        self._least, self._least_at, self._wide_at = math.inf, -math.inf, -math.inf

    async def run(
        self,
        key: Hashable,
        seconds: float,
        call: Callable[[], Awaitable[T]],
        shared: Callable[[T], T] = lambda answer: answer,
    ) -> T:
        """The answer of `call`, or `shared` of a later call's with the same `key`.

        It waits `seconds` at most for either a place or that answer. No failure ends another call.
        """
        loop = asyncio.get_running_loop()
        number, group = next(self._numbers), self._groups.setdefault(key, _Group())
        own = group.waiting[number] = _Call(loop.create_future(), loop.time() + seconds, seconds)
        outer = _SENT.set(own)
        try:
            self._admit()
            await self._wait(key, group, number, own, seconds)
            if own.turn.result() is not None:
                return shared(own.turn.result())
            sent_at = _now()
            try:
                answer = await call()
            except Unavailable as error:
                self._limits.pop(key, None)
                # A call that was sent with little time left learns less than the ones before it.
                if error.code != "no_answer":
                    group.failure = Unavailable(error.code, error.message)
                raise
            self._note_time(_now() - sent_at, own.is_wide)
            self._note_size(key, answer)
            for earlier in list(itertools.takewhile(number.__gt__, group.waiting)):
                group.waiting.pop(earlier).turn.set_result(answer)
            return answer
        finally:
            self._leave(key, group, number)
            _SENT.reset(outer)

    async def _wait(
        self, key: Hashable, group: _Group, number: int, own: _Call, seconds: float
    ) -> None:
        earlier_failure, is_large = group.failure, self._limit(key) < CALLS_MAX
        patience = min(seconds * _PATIENCE_SHARE, _PATIENCE_SECONDS_MAX) if is_large else seconds
        while not own.turn.done() and (left := own.deadline - _now()) > 0:
            # Unlike a plain `await`, this never cancels the future, which others may still set.
            await asyncio.wait([own.turn], timeout=min(left, patience))
            if is_large and left > patience and not own.turn.done():
                self._insist(group, number, _now() - patience)
        if own.turn.done():
            return
        message = f"the call was not sent in {seconds:g} s: others still await the node"
        if (failure := group.failure) and failure is not earlier_failure:
            raise Unavailable(failure.code, f"{message}, and one failed: {failure}")
        raise Unavailable("no_answer", message)

    def _insist(self, group: _Group, number: int, since: float) -> None:
        """Sends the call, or a later one with at least its time, unless such a one is out.

        Nor does it take the link from an equally patient call that has moved `since` then.
        """
        own = group.waiting[number]
        is_covered = any(
            (other > number and it.deadline >= own.deadline)
            or (it.seconds >= own.seconds and it.moved_at >= since)
            for other, it in group.sent.items()
        )
        if self._places and not is_covered:
            newest = next(reversed(group.waiting))
            self._send(group, newest if group.waiting[newest].deadline >= own.deadline else number)

    def _limit(self, key: Hashable) -> int:
        """How many may be out. A first scan, or one after a failure, may need all of the link."""
        return CALLS_MAX if self._is_large is None else self._limits.get(key, 1)

    def _note_time(self, took: float, is_wide: bool) -> None:
        if took <= self._least or _now() >= self._least_at + _LEAST_KEPT_SECONDS:
            self._least, self._least_at = took, _now()
        if is_wide:
            self._wide_at = _now()

    def _large_places(self) -> int:
        least = self._least if _now() < self._wide_at + _WIDE_SECONDS else 0
        return min(max(int(least / _LEAST_SECONDS_PER_PLACE), LARGE_PLACES_MIN), LARGE_PLACES_MAX)

    def _note_size(self, key: Hashable, answer: object) -> None:
        if self._is_large is None:
            return
        if key not in self._limits and len(self._limits) >= _KEYS_MAX:
            self._limits.clear()
        self._limits[key] = self._large_places() if self._is_large(answer) else CALLS_MAX

    def _leave(self, key: Hashable, group: _Group, number: int) -> None:
        group.waiting.pop(number, None)
        if group.sent.pop(number, None):
            self._places += 1
        if not group.waiting and not group.sent and self._groups.get(key) is group:
            del self._groups[key]
        self._admit()

    def _admit(self) -> None:
        while self._places:
            ready = (item for item in self._groups.items() if self._needs_place(*item))
            if (found := next(ready, None)) is None:
                return
            key, group = found
            self._send(group, next(reversed(group.waiting)))
            # Groups take turns.
            self._groups[key] = self._groups.pop(key)

    def _send(self, group: _Group, number: int) -> None:
        call = group.sent[number] = group.waiting.pop(number)
        self._places -= 1
        call.turn.set_result(None)

    def _needs_place(self, key: Hashable, group: _Group) -> bool:
        """Whether a call waits for which no later one has been sent, and may be sent itself."""
        if not group.waiting or len(group.sent) >= self._limit(key):
            return False
        newest: int = next(reversed(group.waiting))
        return newest > max(group.sent, default=-1)


def _now() -> float:
    return asyncio.get_running_loop().time()
