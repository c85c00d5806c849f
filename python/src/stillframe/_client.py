"""The blocking client: the asyncio client, on an event loop of its own.

That gives it deadlines on whole calls, which blocking sockets, with a timeout for each read, lack.
"""

import asyncio
import os
import threading
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from functools import partial
from typing import Self, TypeVar

from ._async_client import DEFAULT_TIMEOUT, DEFAULT_URL, AsyncClient, Stamp, Value
from ._bids import Decision, Holding, Leg, Outlook, Pool, Remainder
from ._choice import Slots, spell
from ._pools import Reservation, Room
from ._totals import Totals
from ._transport import FilePath
from ._types import Ack, Status, View
from ._watch import AsyncWatch, Watch

T = TypeVar("T")
Close = Callable[[], Coroutine[None, None, None]]


class Client:
    """Talks to one node, with the arguments and methods of `AsyncClient`. Threads may share it."""

    def __init__(
        self,
        url: str = DEFAULT_URL,
        *,
        timeout: float = DEFAULT_TIMEOUT,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        save_floors: bool = True,
        values_ahead: bool = True,
    ) -> None:
        self._client = AsyncClient(
            url,
            timeout=timeout,
            token=token,
            token_file=token_file,
            ca_file=ca_file,
            save_floors=save_floors,
            values_ahead=values_ahead,
        )
        self._worker = Worker(self._client.close)
        weakref.finalize(self, self._worker.stop)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Calls still running in other threads raise `CancelledError`."""
        self._worker.stop()

    def update(
        self,
        value: Value,
        *,
        timeout: float | None = None,
        fence: int | None = None,
        stamp: Stamp | None = None,
        keep: bool = False,
    ) -> Ack:
        """Writes this node's slot. See `AsyncClient.update`."""
        return self._worker.run(
            lambda: self._client.update(value, timeout=timeout, fence=fence, stamp=stamp, keep=keep)
        )

    def scan(
        self,
        *,
        timeout: float | None = None,
        proof: bool = False,
        since: View | None = None,
        slots: Slots | None = None,
        earlier_values: bool = False,
    ) -> View:
        """Reads every slot at one instant. See `AsyncClient.scan`."""
        return self._worker.run(
            lambda: self._client.scan(
                timeout=timeout,
                proof=proof,
                since=since,
                slots=slots,
                earlier_values=earlier_values,
            )
        )

    def update_then_scan(
        self,
        value: Value,
        *,
        timeout: float | None = None,
        fence: int | None = None,
        stamp: Stamp | None = None,
        proof: bool = False,
        since: View | None = None,
        slots: Slots | None = None,
    ) -> tuple[Ack, View]:
        """An update, and a scan that follows it. See `AsyncClient.update_then_scan`."""
        return self._worker.run(
            lambda: self._client.update_then_scan(
                value,
                timeout=timeout,
                fence=fence,
                stamp=stamp,
                proof=proof,
                since=since,
                slots=slots,
            )
        )

    def watch(self, *, interval: float = 0.0, slots: Slots | None = None) -> Watch[View]:
        """Yields the node's newest view whenever it changes. See `AsyncClient.watch`."""
        return self._watch(partial(self._client.watch, interval=interval, slots=spell(slots)))

    def _watch(self, begin: Callable[[], AsyncWatch[T]]) -> Watch[T]:
        def read() -> Generator[T, None, None]:
            # The event loop closes its connection once it is dropped.
            items = begin()
            while True:
                yield self._worker.run(items.__anext__)

        return Watch(read)

    def total(
        self,
        field: str,
        *,
        by: str | None = None,
        slots: Slots | None = None,
        min: float | None = None,
        max: float | None = None,
        bound_by: str | None = None,
        max_age: float | None = None,
        timeout: float | None = None,
    ) -> Totals:
        """Adds up one field of the slots' JSON values, over one scan. See `AsyncClient.total`."""
        call = partial(self._client.total, field, by=by, slots=slots, timeout=timeout)
        return self._worker.run(lambda: call(min=min, max=max, bound_by=bound_by, max_age=max_age))

    def watch_total(
        self,
        field: str,
        *,
        by: str | None = None,
        slots: Slots | None = None,
        min: float | None = None,
        max: float | None = None,
        bound_by: str | None = None,
        max_age: float | None = None,
        interval: float = 0.2,
    ) -> Watch[Totals]:
        """Yields a fresh total after each change. See `AsyncClient.watch_total`."""
        begin = partial(
            self._client.watch_total, field, by=by, slots=spell(slots), interval=interval
        )
        return self._watch(partial(begin, min=min, max=max, bound_by=bound_by, max_age=max_age))

    def bid(
        self,
        legs: Iterable[Leg],
        *,
        id: str | None = None,
        receipt: bool = True,
        timeout: float | None = None,
    ) -> Decision:
        """Asks for all of the legs, or none. See `AsyncClient.bid`."""
        return self._worker.run(
            lambda: self._client.bid(legs, id=id, receipt=receipt, timeout=timeout)
        )

    def give_back_bid(
        self, id: str, *, keep: int | Iterable[Leg] = 0, timeout: float | None = None
    ) -> Remainder:
        """Frees all of a bid but `keep`. See `AsyncClient.give_back_bid`."""
        return self._worker.run(lambda: self._client.give_back_bid(id, keep=keep, timeout=timeout))

    def bids(self, *, timeout: float | None = None) -> list[Holding]:
        """Lists the bids and reservations that this site still holds."""
        return self._worker.run(lambda: self._client.bids(timeout=timeout))

    def pools(self, *, timeout: float | None = None) -> list[Pool]:
        """Lists the pools, with their limits and doubts."""
        return self._worker.run(lambda: self._client.pools(timeout=timeout))

    def pool(self, name: str, first: int, count: int, *, timeout: float | None = None) -> Outlook:
        """Reads a pool's limit and what is free, in `count` periods from `first` on."""
        return self._worker.run(lambda: self._client.pool(name, first, count, timeout=timeout))

    def reserve(
        self,
        pool: str,
        period: int,
        amount: int,
        *,
        id: str | None = None,
        receipt: bool = True,
        timeout: float | None = None,
    ) -> Reservation:
        """Asks for `amount` of a pool, for one period. See `AsyncClient.reserve`."""
        return self._worker.run(
            lambda: self._client.reserve(
                pool, period, amount, id=id, receipt=receipt, timeout=timeout
            )
        )

    def give_back(
        self, pool: str, period: int, id: str, *, keep: int = 0, timeout: float | None = None
    ) -> int:
        """Frees all but `keep` of a claim. See `AsyncClient.give_back`."""
        return self._worker.run(
            lambda: self._client.give_back(pool, period, id, keep=keep, timeout=timeout)
        )

    def free(self, pool: str, period: int, *, timeout: float | None = None) -> Room:
        """Reads what is free in one period of a pool, and who holds the rest."""
        return self._worker.run(lambda: self._client.free(pool, period, timeout=timeout))

    def status(self, *, timeout: float | None = None) -> Status:
        """Asks the node which slot it owns and how it is doing."""
        return self._worker.run(lambda: self._client.status(timeout=timeout))


class Worker:
    """A thread that runs an event loop, and calls `close` when it stops."""

    def __init__(self, close: Close) -> None:
        self._pid = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._stopped = False
        # Keeps a call from being handed to a loop that will never run it.
        self._lock = threading.RLock()
        self._thread = threading.Thread(target=self._serve, args=[close], daemon=True)
        self._thread.start()

    def _serve(self, close: Close) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.get_loop().run_forever()
            for call in asyncio.all_tasks(self._loop):
                call.cancel()
            runner.run(close())

    def run(self, start: Callable[[], Awaitable[T]]) -> T:
        async def call() -> T:
            return await start()

        if os.getpid() != self._pid:
            raise RuntimeError("a Client does not survive a fork: make a new one in this process")
        with self._lock:
            if self._stopped:
                raise RuntimeError("this Client is closed")
            future = asyncio.run_coroutine_threadsafe(call(), self._loop)
        try:
            return future.result()
        finally:
            # After Ctrl-C, the call must not go on unseen.
            future.cancel()

    def stop(self) -> None:
        if os.getpid() != self._pid:
            return
        with self._lock:
            if not self._stopped:
                self._stopped = True
                self._loop.call_soon_threadsafe(self._loop.stop)
        # The garbage collector may call this from any thread.
        if threading.current_thread() is not self._thread:
            self._thread.join()
