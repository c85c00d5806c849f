"""The asyncio client."""

import asyncio
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Hashable, Iterable
from contextlib import closing, suppress
from functools import partial
from typing import Any, Self, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from msgspec.structs import replace

from ._bids import Decision, Holding, Holdings, Leg, Outlook, Pool, Pools, Remainder, answer_in
from ._choice import Slots, spell
from ._deadline import SECONDS_MAX, Deadline, node_timeout_ms
from ._errors import Refused, Unavailable
from ._floors import named_in
from ._lanes import Lane
from ._newest import NewestView
from ._order import Order
from ._pools import Kept, Reservation, Room, reservation_in
from ._scans import Scans
from ._stock import is_large
from ._totals import Totals, total_query
from ._transport import FilePath, Query, Transport
from ._types import Ack, Issued, Status, UpdatedAnswer, View
from ._watch import AsyncWatch

VALUE_BYTES_MAX = 65_536
DEFAULT_URL = "http://127.0.0.1:7400"
DEFAULT_TIMEOUT = 5.0

# Three of the node's heartbeats.
_WATCH_SILENCE_SECONDS_MAX = 15.0
# A quiet watch of a total yields one at least this often.
_QUIET_SECONDS_MAX = 5.0

Value = bytes | bytearray | memoryview | str
Stamp = tuple[int, int]
T = TypeVar("T")


class AsyncClient:
    """Talks to one node, over connections that it keeps. Use it from one event loop.

    `timeout` is the default deadline of a whole call, in seconds. With `ca_file`, only the PEM
    certificates in that file are trusted, instead of the system's.

    A client accepts no round, and no slot's seq, below one that it has seen. With `save_floors`, it
    notes each new round in the user's state folder, so that later programs accept no earlier one.

    With `values_ahead`, a scan is handed a large view's values while the node waits for a quorum,
    and keeps them for the next. Without it scans end later, but no value travels in vain.
    """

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
        self._transport = Transport(url, token, token_file, ca_file, save_floors)
        self.url = url
        self.timeout = timeout
        self._order = Order()
        self._fetch = Scans(self._transport, values_ahead).fetch
        self._updates, self._scans, self._statuses = Lane(), Lane(is_large), Lane()
        self._claims, self._rooms, self._totals = Lane(), Lane(), Lane()
        self._last_stamp, self._rising_steps = (0, 0), object()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    async def update(
        self,
        value: Value,
        *,
        timeout: float | None = None,
        fence: int | None = None,
        stamp: Stamp | None = None,
        keep: bool = False,
    ) -> Ack:
        """Writes this node's slot, and returns once the value is saved. Text is sent as UTF-8.

        Updates take effect in the order in which their calls began, whatever happens to the
        connections or the node. Once given up on, an update cannot undo one that any client
        begins afterwards.

        A `stamp`, `(writer, step)`, is for a program that must be the slot's only writer. Step 0,
        with the slot's scanned seq, takes the slot over. The seq of its acknowledgment is the
        writer of the later steps, until the node restarts. An earlier writer is refused. So is a
        `fence`, which is a view's round, unless it is above that of every earlier update.

        `keep` is for a step 0 whose value builds on the scanned one. If the node may know a newer
        value, that stays and supersedes this update: scan again.

        Raises `OutcomeUnknown` if the update may still take effect. So may one that is cancelled.
        """
        data, deadline = _bytes(value), self._deadline(timeout)

        async def send(ticket: str) -> Ack:
            query = _query(ticket=ticket, fence=fence, stamp=stamp, keep=keep)
            ack = await self._transport.call(Ack, "PUT", "v1/slot", deadline, query, data)
            self._transport.floors.raise_seqs([ack])
            return ack

        key = object() if keep else self._series(fence, stamp)
        return await self._write(key, deadline, send, _superseded)

    async def scan(
        self,
        *,
        timeout: float | None = None,
        proof: bool = False,
        since: View | None = None,
        slots: Slots | None = None,
        earlier_values: bool = False,
    ) -> View:
        """Reads every slot at one instant, which is after every update acknowledged so far.

        With an earlier view as `since`, only the slots that differ travel. The result is whole.

        With `slots`, such as `range(20)` or `"0-19,40"`, the view lists only those.

        A slot in the view's `lost` has no value. With `earlier_values`, it has the one before.
        """
        deadline, chosen = self._deadline(timeout), spell(slots)
        query = _query(proof=proof, chosen=chosen, earlier_values=earlier_values)
        call = partial(self._fetch, deadline, query, _if_of(chosen, since))
        return await self._scans.run((proof, chosen, earlier_values), deadline.seconds, call)

    async def update_then_scan(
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
        """An `update`, and a scan that follows it, in the time of the update alone."""
        data, deadline = _bytes(value), self._deadline(timeout)
        chosen = spell(slots)
        since = _if_of(chosen, since)

        async def send(ticket: str) -> tuple[Ack, View]:
            query = _query(
                ticket=ticket, fence=fence, stamp=stamp, proof=proof, since=since, chosen=chosen
            )
            seqs = self._transport.floors.seqs
            answer = await self._transport.call(
                UpdatedAnswer, "POST", "v1/update-then-scan", deadline, query, data
            )
            self._transport.floors.raise_seqs([answer.update])
            with self._transport.own_errors(deadline.seconds, data):
                return answer.update, self._transport.accept_seqs(answer.whole(since), seqs, data)

        key = self._series(fence, stamp), proof, chosen
        return await self._write(key, deadline, send, lambda it: (_superseded(it[0]), it[1]))

    def watch(self, *, interval: float = 0.0, slots: Slots | None = None) -> AsyncWatch[View]:
        """Yields the node's newest view whenever it changes, at most one every `interval` seconds.

        Each view covers the last, and a slow reader skips to the newest. Only the first is as fresh
        as a scan. It raises `Unavailable` when the last view may be stale, because the node has
        lost its quorum or has stopped. Reading on connects again, and gives a fresh view or
        raises again.
        """
        return AsyncWatch(partial(self._views, interval, spell(slots)))

    async def _views(self, interval: float, chosen: str | None) -> AsyncGenerator[View, None]:
        _check_interval(interval)
        limits = aiohttp.ClientTimeout(connect=self.timeout, sock_read=_WATCH_SILENCE_SECONDS_MAX)
        query: Query = {
            **_query(chosen=chosen),
            "changes": "true",
            "interval_ms": math.ceil(interval * 1000),
            "timeout_ms": node_timeout_ms(min(self.timeout, _WATCH_SILENCE_SECONDS_MAX)),
        }
        floors = self._transport.floors
        # No other async generator may be open here: a closing event loop closes them all at once.
        with self._transport.own_errors(_WATCH_SILENCE_SECONDS_MAX):
            opening = self._transport.open("GET", "v1/watch", limits, query)
            async with await opening as response:
                cluster, _ = named_in(response.headers) or ("", 0)
                floor, seqs = floors.known.get(cluster, 0), floors.seqs
                # The node ends a watch by cutting its answer short.
                aborted = suppress(aiohttp.ClientPayloadError)
                with aborted, closing(NewestView(response.content.iter_any())) as views:
                    while view := await views.take():
                        # A scan or an update may have overtaken it. The node then has a later one.
                        if view.round < floor:
                            continue
                        if view.round == floor and floors.fallen(view, seqs):
                            continue
                        if cluster:
                            floors.raise_to(cluster, view.round)
                        yield self._transport.accept_seqs(view, seqs)
                        floor, seqs = floors.known.get(cluster, 0), floors.seqs
        why = "it has no quorum, is stopping or is behind"
        raise Unavailable("stopped", f"the node ended the watch, because {why}")

    async def total(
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
        """Adds up the numbers at a JSON pointer, such as "/free_kw", over one scan.

        `by` names a label of the roster, such as "region", to give a total for each of its values.

        A number is left out if it is below `min`, above `max`, or farther from zero than its site's
        label `bound_by` says. So is a value that may be over `max_age` seconds old.
        """
        query = total_query(field, by, slots, min, max, bound_by, max_age)
        return await self._total(query, timeout)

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
    ) -> AsyncWatch[Totals]:
        """Yields a `total` after each change, but at most one every `interval` seconds.

        Without a change it yields one after half of the timeout, or 5 s after the last at most.
        Each is as fresh as a scan, and is asked for when it is read, so a slow reader gets no old
        one. Read on after an error.
        """
        _check_interval(interval)
        query = total_query(field, by, slots, min, max, bound_by, max_age)
        return AsyncWatch(partial(self._follow_total, query, interval))

    async def _follow_total(self, query: Query, interval: float) -> AsyncGenerator[Totals, None]:
        clock = asyncio.get_running_loop().time
        totals = await self._total(query, None)
        while True:
            last = clock()
            yield totals
            await asyncio.sleep(last + interval - clock())
            patience = last + _QUIET_SECONDS_MAX - clock()
            totals = await self._total_after(query, totals.round, patience)

    async def _total_after(self, query: Query, after: int, patience: float) -> Totals:
        """Waits for a later round than `after`, for at most `patience` seconds."""
        waiting = {**query, "after": after}
        if patience >= self.timeout / 2:
            return await self._total(waiting, None)
        if patience > 0:
            call = asyncio.ensure_future(self._total(waiting, None))
            try:
                if (await asyncio.wait([call], timeout=patience))[0]:
                    return call.result()
            finally:
                call.cancel()
        return await self._total(query, None)

    async def _total(self, query: Query, timeout: float | None) -> Totals:
        deadline = self._deadline(timeout)
        call = partial(self._transport.call, Totals, "GET", "v1/total", deadline, query)
        return await self._totals.run(tuple(query.items()), deadline.seconds, call)

    async def bid(
        self,
        legs: Iterable[Leg],
        *,
        id: str | None = None,
        receipt: bool = True,
        timeout: float | None = None,
    ) -> Decision:
        """Asks for all of the legs, or none. The answer is true only if they are granted.

        What correct sites are granted for one period never adds up to more than the pool's limit.
        Calls with the same `id` are one bid, so after `OutcomeUnknown` repeat it or give it back.
        """
        bid = {"id": id, "legs": _listed(legs), "receipt": receipt}
        answer = await self._post(dict[str, Any], "v1/bids", bid, timeout)
        with self._transport.own_errors(self.timeout, value=b""):
            return answer_in(answer, Decision)

    async def give_back_bid(
        self, id: str, *, keep: int | Iterable[Leg] = 0, timeout: float | None = None
    ) -> Remainder:
        """Frees all of a bid but `keep`, and cancels one that is yet to arrive.

        A number is the most that stays in each period. Legs say that for their own periods, and
        leave the others as they are. So do periods that are over by the pool's calendar. It is safe
        to repeat. Sell no more than `keep` from the moment that it is called, even if it raises.
        """
        request = {"legs": _listed(keep)} if isinstance(keep, Iterable) else {"keep": keep}
        path = f"v1/bids/{_segment(id)}/give-back"
        answer = await self._post(dict[str, Any], path, request, timeout)
        with self._transport.own_errors(self.timeout, value=b""):
            return answer_in(answer, Remainder)

    async def bids(self, *, timeout: float | None = None) -> list[Holding]:
        """Lists the bids and reservations that this site still holds."""
        return (await self._read(Holdings, "v1/bids", {}, timeout)).bids

    async def pools(self, *, timeout: float | None = None) -> list[Pool]:
        """Lists the pools, with their limits and doubts."""
        return (await self._read(Pools, "v1/pools", {}, timeout)).pools

    async def pool(
        self, name: str, first: int, count: int, *, timeout: float | None = None
    ) -> Outlook:
        """Reads a pool's limit and what is free, in `count` periods from `first` on."""
        query: Query = {"from": first, "count": count}
        return await self._read(Outlook, f"v1/pools/{_segment(name)}", query, timeout)

    async def reserve(
        self,
        pool: str,
        period: int,
        amount: int,
        *,
        id: str | None = None,
        receipt: bool = True,
        timeout: float | None = None,
    ) -> Reservation:
        """Asks for `amount` of a pool. The answer is true only if that is granted.

        What correct sites are granted for one period never adds up to more than the pool's limit.
        Calls with the same pool, period and `id` are one claim, so repeat after `OutcomeUnknown`.
        """
        claim = {"pool": pool, "period": period, "amount": amount, "id": id, "receipt": receipt}
        answer = await self._post(dict[str, object], "v1/reserve", claim, timeout)
        with self._transport.own_errors(self.timeout, value=b""):
            return reservation_in(answer)

    async def give_back(
        self, pool: str, period: int, id: str, *, keep: int = 0, timeout: float | None = None
    ) -> int:
        """Frees all but `keep` of a claim, and returns what it still holds. It is safe to repeat.

        Sell no more than `keep` from the moment that it is called, even if it raises.
        """
        request = {"pool": pool, "period": period, "id": id, "keep": keep}
        return (await self._post(Kept, "v1/give-back", request, timeout)).kept

    async def free(self, pool: str, period: int, *, timeout: float | None = None) -> Room:
        """Reads what is free in one period of a pool, and who holds the rest."""
        deadline = self._deadline(timeout)
        query: Query = {"pool": pool, "period": period}
        call = partial(self._transport.call, Room, "GET", "v1/free", deadline, query)
        return await self._rooms.run((pool, period), deadline.seconds, call)

    async def status(self, *, timeout: float | None = None) -> Status:
        """Asks the node which slot it owns and how it is doing. This needs no quorum."""
        deadline = self._deadline(timeout)
        call = partial(self._transport.call, Status, "GET", "v1/status", deadline)
        return await self._statuses.run(None, deadline.seconds, call)

    async def _read(self, kind: type[T], path: str, query: Query, timeout: float | None) -> T:
        deadline = self._deadline(timeout)
        call = partial(self._transport.call, dict[str, Any], "GET", path, deadline, query)
        answer = await self._rooms.run((path, *query.values()), deadline.seconds, call)
        with self._transport.own_errors(self.timeout):
            return answer_in(answer, kind)

    async def _post(self, answer: type[T], path: str, request: object, timeout: float | None) -> T:
        deadline, body = self._deadline(timeout), msgspec.json.encode(request)
        call = partial(self._transport.call, answer, "POST", path, deadline, {}, body)
        return await self._claims.run(object(), deadline.seconds, call)

    async def _write(
        self,
        key: Hashable,
        deadline: Deadline,
        send: Callable[[str], Awaitable[T]],
        superseded: Callable[[T], T],
    ) -> T:
        """Sends an update with its ticket, unless a later one with that `key` is saved first."""
        ask = partial(self._transport.call, Issued, "POST", "v1/ticket", deadline)

        async def call(step: int) -> T:
            return await send(await self._order.ticket(step, ask))

        with self._order.begin() as step:
            return await self._updates.run(key, deadline.seconds, partial(call, step), superseded)

    def _series(self, fence: int | None, stamp: Stamp | None) -> Hashable:
        """Equal for updates of which the node would answer an earlier one with a later one's seq.

        Those are all plain updates, or one writer's rising steps. The node must judge any other.
        """
        if fence is not None:
            return object()
        if stamp is None:
            return None
        (writer, step), self._last_stamp = self._last_stamp, stamp
        if not (stamp[0] == writer and stamp[1] > step > 0):
            self._rising_steps = object()
        return self._rising_steps

    def _deadline(self, timeout: float | None) -> Deadline:
        return Deadline(self.timeout if timeout is None else timeout)


def _listed(legs: Iterable[Leg]) -> list[Leg]:
    """JSON takes no other sequence, such as a range."""
    return [replace(leg, amounts=list(leg.amounts)) for leg in legs]


def _segment(name: object) -> str:
    """Spells it as a request's body does, or an enum would name another bid than it made."""
    text = msgspec.to_builtins(name)
    if not isinstance(text, str):
        raise TypeError(f"an id or a pool's name must be text, and {name!r} is not")
    # A segment of one or two dots would lead to another route.
    return quote(text, safe="").replace(".", "%2E")


def _check_interval(interval: float) -> None:
    if not 0 <= interval <= SECONDS_MAX:
        raise ValueError(f"interval must be 0 to {SECONDS_MAX} s, not {interval}")


def _superseded(ack: Ack) -> Ack:
    return replace(ack, superseded=True)


def _if_of(chosen: str | None, view: View | None) -> View | None:
    """No answer can build on a view of other slots."""
    return view if view is not None and view.chosen == chosen else None


def _query(
    *,
    ticket: str | None = None,
    fence: int | None = None,
    stamp: Stamp | None = None,
    keep: bool = False,
    proof: bool = False,
    since: View | None = None,
    chosen: str | None = None,
    earlier_values: bool = False,
) -> Query:
    query = {
        "ticket": ticket,
        "fence": fence,
        "stamp": None if stamp is None else "{}.{}".format(*stamp),
        "keep": "true" if keep else None,
        "proof": "true" if proof else None,
        "since": None if since is None else since.id,
        "slots": chosen,
        "earlier_values": "true" if earlier_values else None,
    }
    return {key: value for key, value in query.items() if value is not None}


def _bytes(value: Value) -> bytes:
    # Through a memoryview, since bytes(5) would quietly be five zeros.
    data = value.encode() if isinstance(value, str) else bytes(memoryview(value))
    if len(data) > VALUE_BYTES_MAX:
        message = f"a value holds at most {VALUE_BYTES_MAX} bytes, and this one has {len(data)}"
        raise Refused("value_too_large", message)
    return data
