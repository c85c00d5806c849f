"""The clients of an archive."""

import math
import time
import weakref
from collections.abc import AsyncGenerator, Iterator
from datetime import datetime
from functools import partial
from typing import Self, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec

from ._choice import Slots, spell
from ._client import Worker
from ._deadline import Deadline, node_timeout_ms
from ._history import ArchiveStatus, Gap, Ledger, LedgerRow, PastTotals, PastValue, PastView, Sale
from ._totals import total_query
from ._transport import FilePath, Query, Transport, read_as
from ._types import View

DEFAULT_URL = "http://127.0.0.1:7399"
DEFAULT_TIMEOUT = 10.0

T = TypeVar("T")
Time = datetime | str
"""With its zone. Text is as in RFC 3339."""

_GAP_ROW = b'{"gap":'
_BATCH_SECONDS = 0.01


class AsyncArchive:
    """Reads from an archive, with the arguments of `AsyncClient`. Use it from one event loop.

    A series begins with the last view that was kept by `start`, and has a `Gap` wherever the
    archive knows nothing. With a `step` in seconds, it has only what was in force at each step.
    The `timeout` is then for each wait for more rows.
    """

    def __init__(
        self,
        url: str = DEFAULT_URL,
        *,
        timeout: float = DEFAULT_TIMEOUT,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
    ) -> None:
        self._transport = Transport(url, token, token_file, ca_file, save_floors=False)
        self.timeout = timeout

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    async def scan(
        self,
        *,
        round: int | None = None,
        at: Time | None = None,
        slots: Slots | None = None,
        proof: bool = False,
    ) -> PastView:
        """The first kept view of that `round` or a later one, or the last one `at` that time."""
        query = _query(round=round, at=at, slots=spell(slots), proof="true" if proof else None)
        deadline = Deadline(self.timeout)
        return await self._transport.exchange(_read_past, "GET", "v1/scan", deadline, query, None)

    async def sale(self, round: int, weight: int | str) -> Sale:
        """Finds a grant's view, by the round and weight that `stillframe verify --json` gives."""
        query = _query(round=round, weight=weight)
        return await self._transport.call(Sale, "GET", "v1/sale", Deadline(self.timeout), query)

    async def ledger(self, pool: str, start: int, count: int = 1) -> Ledger:
        """What each site claimed, gave back and kept, in `count` periods from `start` on."""
        query: Query = {"from": start, "count": count, "timeout_ms": node_timeout_ms(self.timeout)}
        return await self._get(Ledger, _ledger_path(pool), query)

    async def status(self) -> ArchiveStatus:
        return await self._get(ArchiveStatus, "v1/status", {})

    def ledger_rows(
        self, pool: str, start: int, count: int = 1
    ) -> AsyncGenerator[LedgerRow | Gap, None]:
        """The same as `ledger`, with a row for each site and period, and then each `Gap`."""
        query: Query = {"from": start, "count": count, "format": "jsonl"}
        return self._rows(LedgerRow, _ledger_path(pool), query)

    def values(
        self, slot: int, *, start: Time | None = None, until: Time | None = None, step: float = 0
    ) -> AsyncGenerator[PastValue | Gap, None]:
        """A series of one slot's values."""
        return self._rows(PastValue, f"v1/slots/{slot:d}/values", _span(start, until, step))

    def totals(
        self,
        field: str,
        *,
        start: Time | None = None,
        until: Time | None = None,
        step: float = 0,
        by: str | None = None,
        slots: Slots | None = None,
        min: float | None = None,
        max: float | None = None,
        bound_by: str | None = None,
    ) -> AsyncGenerator[PastTotals | Gap, None]:
        """A series of the totals that `AsyncClient.total` would have given."""
        formula = total_query(field, by, slots, min, max, bound_by, None)
        return self._rows(PastTotals, "v1/totals", {**formula, **_span(start, until, step)})

    async def _get(self, answer: type[T], path: str, query: Query) -> T:
        limits = aiohttp.ClientTimeout(total=self.timeout)
        with self._transport.own_errors(self.timeout):
            async with await self._transport.open("GET", path, limits, query) as response:
                return await read_as(answer, response)

    async def _rows(self, row: type[T], path: str, query: Query) -> AsyncGenerator[T | Gap, None]:
        limits = aiohttp.ClientTimeout(connect=self.timeout, sock_read=self.timeout)
        query = {**query, "timeout_ms": node_timeout_ms(self.timeout)}
        # Not strict, since a period from 2**53 on is text.
        decoder = msgspec.json.Decoder(row, strict=False)
        with self._transport.own_errors(self.timeout):
            async with await self._transport.open("GET", path, limits, query) as response:
                async for line in response.content:
                    if line.startswith(_GAP_ROW):
                        yield msgspec.json.decode(line, type=dict[str, Gap])["gap"]
                    else:
                        yield decoder.decode(line)


class Archive:
    """The arguments and methods of `AsyncArchive`, blocking. Threads may share it."""

    def __init__(
        self,
        url: str = DEFAULT_URL,
        *,
        timeout: float = DEFAULT_TIMEOUT,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
    ) -> None:
        self._archive = AsyncArchive(
            url, timeout=timeout, token=token, token_file=token_file, ca_file=ca_file
        )
        self._worker = Worker(self._archive.close)
        weakref.finalize(self, self._worker.stop)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._worker.stop()

    def scan(
        self,
        *,
        round: int | None = None,
        at: Time | None = None,
        slots: Slots | None = None,
        proof: bool = False,
    ) -> PastView:
        return self._worker.run(
            lambda: self._archive.scan(round=round, at=at, slots=slots, proof=proof)
        )

    def sale(self, round: int, weight: int | str) -> Sale:
        return self._worker.run(lambda: self._archive.sale(round, weight))

    def ledger(self, pool: str, start: int, count: int = 1) -> Ledger:
        return self._worker.run(lambda: self._archive.ledger(pool, start, count))

    def status(self) -> ArchiveStatus:
        return self._worker.run(self._archive.status)

    def ledger_rows(self, pool: str, start: int, count: int = 1) -> Iterator[LedgerRow | Gap]:
        return self._each(self._archive.ledger_rows(pool, start, count))

    def values(
        self, slot: int, *, start: Time | None = None, until: Time | None = None, step: float = 0
    ) -> Iterator[PastValue | Gap]:
        return self._each(self._archive.values(slot, start=start, until=until, step=step))

    def totals(
        self,
        field: str,
        *,
        start: Time | None = None,
        until: Time | None = None,
        step: float = 0,
        by: str | None = None,
        slots: Slots | None = None,
        min: float | None = None,
        max: float | None = None,
        bound_by: str | None = None,
    ) -> Iterator[PastTotals | Gap]:
        series = self._archive.totals(
            field,
            start=start,
            until=until,
            step=step,
            by=by,
            slots=slots,
            min=min,
            max=max,
            bound_by=bound_by,
        )
        return self._each(series)

    def _each(self, rows: AsyncGenerator[T, None]) -> Iterator[T]:
        # The event loop closes the connection once `rows` is dropped.
        goes_on = True
        while goes_on:
            batch: list[T] = []
            try:
                goes_on = self._worker.run(partial(_read_batch, rows, batch))
            except Exception:
                yield from batch
                raise
            yield from batch


async def _read_batch(rows: AsyncGenerator[T, None], batch: list[T]) -> bool:
    """Says whether more may follow. Handing each row to another thread costs 20 times the row."""
    end = time.monotonic() + _BATCH_SECONDS
    async for row in rows:
        batch.append(row)
        if time.monotonic() >= end:
            return True
    return False


async def _read_past(response: aiohttp.ClientResponse) -> PastView:
    view, headers = await read_as(View, response), response.headers
    seen_at = msgspec.convert(headers.get("Stillframe-Seen-At"), datetime)
    gap = headers.get("Stillframe-Gap")
    return PastView(view, seen_at, None if gap is None else msgspec.json.decode(gap, type=Gap))


def _query(**keys: int | Time | None) -> Query:
    given = {key: value for key, value in keys.items() if value is not None}
    return {key: it.isoformat() if isinstance(it, datetime) else it for key, it in given.items()}


def _span(start: Time | None, until: Time | None, step: float) -> Query:
    return _query(**{"from": start}, until=until, step_ms=math.ceil(step * 1000))


def _ledger_path(pool: str) -> str:
    return f"v1/pools/{quote(pool, safe='')}/ledger"
