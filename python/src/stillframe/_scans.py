"""The two ways to fetch a scan: with its values handed over ahead, or in one answer."""

from collections.abc import Mapping
from functools import partial

import aiohttp
import msgspec

from ._cbor import Views
from ._deadline import Deadline
from ._floors import named_in
from ._lanes import note_progress
from ._stock import Intake, Stock, is_large
from ._transport import Query, Transport, read_as
from ._types import Answer, Belated, View

_CBOR_SEQUENCE = "application/cbor-seq"


class Scans:
    def __init__(self, transport: Transport, values_ahead: bool) -> None:
        self._transport, self._values_ahead = transport, values_ahead
        self._stock = Stock()

    async def fetch(self, deadline: Deadline, query: Query, since: View | None) -> View:
        seqs = self._transport.floors.seqs
        return self._transport.accept_seqs(await self._fetch(deadline, query, since), seqs)

    async def _fetch(self, deadline: Deadline, query: Query, since: View | None) -> View:
        # With values ahead, no value travels twice either, and the scan ends sooner.
        if self._values_ahead and (since is None or is_large(since)):
            stock = self._stock
            if stock.view is None or stock.view.chosen != query.get("slots"):
                stock = msgspec.structs.replace(stock, view=since)
            read = partial(self._read, stock, self._transport.floors.known)
            if view := await self._transport.exchange(
                read, "GET", "v1/scan", deadline, _with(query, stock.view), None, stock.headers()
            ):
                return view
            # The node has named a value that this client lacks.
        answer = await self._transport.call(Answer, "GET", "v1/scan", deadline, _with(query, since))
        with self._transport.own_errors(deadline.seconds):
            return answer.whole(since)

    async def _read(
        self, stock: Stock, floors: Mapping[str, int], response: aiohttp.ClientResponse
    ) -> View | None:
        if response.headers.get("Content-Type") != _CBOR_SEQUENCE:
            whole = (await read_as(Answer, response)).whole(stock.view)
            self._stock = Stock.of(whole)
            return whole
        items, intake, end = Views(), Intake(stock), None
        # The connection can serve again only if the answer is read to its last byte.
        async for chunk, _ in response.content.iter_chunks():
            note_progress(len(chunk))
            for item in items.feed(chunk):
                if "status" in item:
                    problem = msgspec.convert(item, Belated)
                    raise self._transport.failure(problem.status, problem)
                if "round" in item:
                    end = item
                else:
                    intake.add(item)
        if end is None:
            raise msgspec.DecodeError("it has no end")
        view, self._stock = intake.finish(end)
        # The answer's head was sent before its round was known.
        if view and (named := named_in(response.headers)):
            self._transport.accept((named[0], view.round), floors)
        return view


def _with(query: Query, since: View | None) -> Query:
    return query if since is None else {**query, "since": since.id}
