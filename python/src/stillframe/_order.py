"""Gives a client's updates tickets that rise in the order in which the updates were begun.

Each update asks for a ticket, and the answers come in any order. Any ticket that the node issued
after an update began will do for it. So the first answer serves every earlier update that has none
yet, and no update waits for another.
"""

import itertools
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

from ._types import Issued


class Order:
    def __init__(self) -> None:
        self._steps = itertools.count()
        # The steps that have no ticket yet, as an ordered set.
        self._waiting: dict[int, None] = {}
        # What the others will send, while their own answers are on the way.
        self._served: dict[int, str] = {}
        # For each run of the node, the highest number that has been used. Only an answer that is on
        # its way can be lower.
        self._highest: dict[str, int] = {}

    @contextmanager
    def begin(self) -> Iterator[int]:
        """The step of an update that begins now. It may ask for its ticket much later, or never."""
        own = next(self._steps)
        self._waiting[own] = None
        try:
            yield own
        finally:
            self._waiting.pop(own, None)
            self._served.pop(own, None)
            if not self._waiting:
                self._highest.clear()

    async def ticket(self, own: int, ask: Callable[[], Awaitable[Issued]]) -> str:
        """The `ticket` of the update that began as step `own`."""
        run, number = (await ask()).ticket.split(".")
        highest = self._highest[run] = max(self._highest.get(run, 0), int(number))
        for step in list(itertools.takewhile(lambda step: step <= own, self._waiting)):
            del self._waiting[step]
            self._served[step] = f"{run}.{highest}.{step}"
        return self._served[own]
