"""Limits how many calls of one kind are at the node, and yet builds no backlog.

A newer update supersedes an older one, and a scan that began later is fresh enough for an earlier
one. So when a place is free, the newest call that waits takes it, and the others share its answer.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from ._errors import Unavailable

T = TypeVar("T")

CALLS_MAX = 100
"""Each holds a connection, of which a node takes 1,024."""

SCANS_MAX = 2
"""Of the same slots. Each that is out is sent every value that has changed since the last one
ended, so scans that piled up after a pause would cost ever more, and stay late."""


@dataclass
class _Group:
    """Calls of which a later one can answer for an earlier one, by their rising numbers."""

    waiting: dict[int, asyncio.Future[Any]] = field(default_factory=dict)
    """Each future gets a later call's answer, or `None` for a place."""
    sent: set[int] = field(default_factory=set)
    failure: Unavailable | None = None
    """Why the last call that failed could not be served."""


class Lane:
    def __init__(self, calls_per_key: int = CALLS_MAX) -> None:
        self._calls_per_key = calls_per_key
        self._numbers = itertools.count()
        self._groups: dict[Hashable, _Group] = {}
        self._places = CALLS_MAX

    async def run(
        self,
        key: Hashable,
        seconds: float,
        call: Callable[[], Awaitable[T]],
        shared: Callable[[T], T] = lambda answer: answer,
    ) -> T:
        """The answer of `call`, or `shared` of a later call's with the same `key`.

        It waits `seconds` at most for either a place or that answer. Failures are never shared.
        """
        number, group = next(self._numbers), self._groups.setdefault(key, _Group())
        turn = group.waiting[number] = asyncio.get_running_loop().create_future()
        earlier_failure = group.failure
        try:
            self._admit()
            if not turn.done():
                # Unlike a plain `await`, this never cancels the future, which others may still set.
                await asyncio.wait([turn], timeout=seconds)
            if not turn.done():
                message = f"the call was not sent in {seconds:g} s: others still await the node"
                if (failure := group.failure) and failure is not earlier_failure:
                    raise Unavailable(failure.code, f"{message}, and one failed: {failure}")
                raise Unavailable("no_answer", message)
            if turn.result() is not None:
                return shared(turn.result())
            try:
                answer = await call()
            except Unavailable as error:
                # A call that was sent with little time left learns less than the ones before it.
                if error.code != "no_answer":
                    group.failure = Unavailable(error.code, error.message)
                raise
            for earlier in list(itertools.takewhile(number.__gt__, group.waiting)):
                group.waiting.pop(earlier).set_result(answer)
            return answer
        finally:
            self._leave(key, group, number)

    def _leave(self, key: Hashable, group: _Group, number: int) -> None:
        group.waiting.pop(number, None)
        if number in group.sent:
            group.sent.remove(number)
            self._places += 1
        if not group.waiting and not group.sent and self._groups.get(key) is group:
            del self._groups[key]
        self._admit()

    def _admit(self) -> None:
        while self._places:
            ready = (item for item in self._groups.items() if self._needs_place(item[1]))
            if (found := next(ready, None)) is None:
                return
            key, group = found
            number, turn = group.waiting.popitem()
            group.sent.add(number)
            self._places -= 1
            turn.set_result(None)
            # Groups take turns.
            self._groups[key] = self._groups.pop(key)

    def _needs_place(self, group: _Group) -> bool:
        """Whether a call waits for which no later one has been sent, and may be sent itself."""
        if not group.waiting or len(group.sent) >= self._calls_per_key:
            return False
        newest: int = next(reversed(group.waiting))
        return newest > max(group.sent, default=-1)
