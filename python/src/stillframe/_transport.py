"""Requests to one node, and what each way of failing means."""

import math
import os
import ssl
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec
from yarl import URL

from ._cbor import Views
from ._deadline import Deadline, node_timeout_ms
from ._errors import OutcomeUnknown, Refused, StillframeError, Unavailable
from ._floors import BEHIND, Floor, Floors, Seqs, named_in
from ._lanes import note_progress
from ._types import Problem, View

T = TypeVar("T")
FilePath = str | os.PathLike[str]
Query = Mapping[str, int | str]

_CBOR = "application/cbor"

# With aiohttp's default, a large view stops and starts the socket at every read.
_BUFFER_BYTES = 1 << 20
# Far more than any of a node's refusals takes.
_REFUSAL_BYTES_MAX = 1 << 20


class Transport:
    def __init__(
        self,
        url: str,
        token: str | None,
        token_file: FilePath | None,
        ca_file: FilePath | None,
        save_floors: bool,
    ) -> None:
        self._url = _node_url(url)
        if ca_file is not None and self._url.scheme != "https":
            raise ValueError(f"ca_file needs an https:// URL, not {url!r}")
        self._tls = _trusting(ca_file) if ca_file is not None else True
        self._headers = {"Accept": _CBOR, **_authorization(token, token_file)}
        self.floors = Floors(self._url, save_floors)
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()
        await self.floors.flush()

    async def call(
        self,
        answer: type[T],
        method: str,
        path: str,
        deadline: Deadline,
        query: Query | None = None,
        value: bytes | None = None,
    ) -> T:
        """An `exchange` whose answer is one item."""
        return await self.exchange(partial(read_as, answer), method, path, deadline, query, value)

    async def exchange(
        self,
        read: Callable[[aiohttp.ClientResponse], Awaitable[T]],
        method: str,
        path: str,
        deadline: Deadline,
        query: Query | None,
        value: bytes | None,
        headers: Mapping[str, str] = {},
    ) -> T:
        """One request, over by the `deadline`. With a `query`, the node is told of that."""
        seconds = deadline.left()
        patience_ms = node_timeout_ms(seconds)
        query = {} if query is None else {**query, "timeout_ms": patience_ms}
        limits = aiohttp.ClientTimeout(
            total=seconds, connect=patience_ms / 1000, ceil_threshold=math.inf
        )
        with self.own_errors(deadline.seconds, value):
            async with await self.open(method, path, limits, query, value, headers) as response:
                return await read(response)

    async def open(
        self,
        method: str,
        path: str,
        limits: aiohttp.ClientTimeout,
        query: Query,
        value: bytes | None = None,
        headers: Mapping[str, str] = {},
    ) -> aiohttp.ClientResponse:
        """A 200 answer, not yet read. Call this, and read it, inside `own_errors`."""
        if self._session is None:
            _keep_freed_memory()
            # The client's lanes limit the calls. One queue here would let one kind starve the rest.
            connector = aiohttp.TCPConnector(ssl=self._tls, use_dns_cache=False, limit=0)
            self._session = aiohttp.ClientSession(
                connector=connector, headers=self._headers, read_bufsize=_BUFFER_BYTES
            )
        # Calls that overlap may end in any order, so each has the floors that it began with.
        floors = self.floors.known
        response = await self._session.request(
            method,
            self._url.joinpath(path, encoded=True),
            params=query,
            headers={**self.floors.headers(), **headers},
            data=value,
            timeout=limits,
            allow_redirects=False,
            middlewares=() if value is None else (_send_once,),
        )
        if response.status != 200:
            try:
                problem = msgspec.json.decode(await _read_refusal(response), type=Problem)
            except msgspec.DecodeError:
                # A proxy that says so has not passed the whole value on.
                if response.status == 413:
                    message = "a proxy before the node does not take so large a value"
                    raise Refused("value_too_large", message) from None
                # Not the node's word, so its status proves nothing about an update.
                message = f"HTTP {response.status} from something that is not a Stillframe node"
                raise _doubt(value)("bad_answer", message) from None
            raise self.failure(response.status, problem, value)
        try:
            self.accept(named_in(response.headers), floors, value)
        except Exception:
            response.close()
            raise
        return response

    def failure(self, status: int, problem: Problem, value: bytes | None = None) -> StillframeError:
        """What the node's refusal means for a request that sent `value`."""
        code, message = problem.error, problem.message
        if code == BEHIND:
            message += f" {self.floors.advice()}"
        # Another call takes another ticket.
        if status in (408, 503) or code == "stale_ticket":
            return Unavailable(code, message)
        return (Refused if 400 <= status < 500 else _doubt(value))(code, message)

    def accept(
        self, named: Floor | None, floors: Mapping[str, int], value: bytes | None = None
    ) -> None:
        """Takes the round of an answer as the new floor, or refuses it for being below `floors`."""
        if named is None:
            return
        cluster, round_ = named
        if round_ < floors.get(cluster, 0):
            cause = f"the node answered with round {round_}, and it has shown round"
            raise _doubt(value)(BEHIND, f"{cause} {floors[cluster]}. {self.floors.advice()}")
        self.floors.raise_to(cluster, round_)

    def accept_seqs(self, view: View, before: Seqs, value: bytes | None = None) -> View:
        """Notes the seqs of a view whose round was accepted, unless one is below `before`."""
        if fallen := self.floors.fallen(view, before):
            raise _doubt(value)(BEHIND, f"the node showed {fallen}. {self.floors.advice()}")
        self.floors.raise_seqs(view.slots)
        return view

    @contextmanager
    def own_errors(self, seconds: float, value: bytes | None = None) -> Iterator[None]:
        """Turns the failures of a request that sends `value` into this package's errors."""
        doubt = _doubt(value)
        try:
            yield
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            message = f"cannot reach a node at {self._url}: {error}"
            raise Unavailable("unreachable", message) from error
        except TimeoutError as error:
            message = f"no answer from {self._url} in {seconds:.3g} s"
            raise doubt("no_answer", message) from error
        except (aiohttp.ClientError, _Lost) as error:
            message = f"the connection to {self._url} failed: {error}"
            raise doubt("connection_lost", message) from error
        except msgspec.DecodeError as error:
            message = f"the answer from {self._url} is not a Stillframe node's: {error}"
            raise doubt("bad_answer", message) from error


async def _read_refusal(response: aiohttp.ClientResponse) -> bytearray:
    body = bytearray()
    async with response:
        async for chunk in response.content.iter_any():
            body += chunk
            if len(body) > _REFUSAL_BYTES_MAX:
                raise msgspec.DecodeError("it is too long")
    return body


async def read_as(answer: type[T], response: aiohttp.ClientResponse) -> T:
    """A node sends views as CBOR, and all else as JSON."""
    if response.headers.get("Content-Type") != _CBOR:
        return msgspec.json.decode(await response.read(), type=answer)
    views, whole = Views(), []
    async for chunk, _ in response.content.iter_chunks():
        note_progress(len(chunk))
        whole += views.feed(chunk)
    if len(whole) != 1 or views.is_within_view():
        raise msgspec.DecodeError("it is not one whole view")
    return msgspec.convert(whole[0], answer)


@cache
def _keep_freed_memory() -> None:
    """Has glibc keep 16 MiB of freed memory, or each view would fault its pages in again.

    It keeps twice the largest block that was ever freed. This one is never touched.
    """
    bytes(8 << 20)


def _node_url(text: str) -> URL:
    """A proxy may serve the node under a path, but the node's own routes are no part of its URL."""
    has_scheme = "://" in text
    with suppress(ValueError):
        url = URL(text.strip() if has_scheme else f"http://{text.strip()}")
        is_plain = not url.query_string and "@" not in url.raw_authority and "v1" not in url.parts
        if (
            url.scheme in ("http", "https")
            and url.host
            and is_plain
            and (has_scheme or "/" not in text)
        ):
            return url
    raise ValueError(f"a node's URL looks like http://127.0.0.1:7400, not {text!r}")


def _trusting(ca_file: FilePath) -> ssl.SSLContext:
    """PEM is ASCII, so dropping the rest undoes byte-order marks and UTF-16."""
    pem = Path(ca_file).read_bytes().decode("ascii", "ignore").replace("\0", "")
    # With no text at all, the context would trust what the system does.
    return ssl.create_default_context(cadata=f"{pem}\n")


def _authorization(token: str | None, token_file: FilePath | None) -> dict[str, str]:
    if token_file is not None:
        if token is not None:
            raise ValueError("give token or token_file, not both")
        token = Path(token_file).read_text(encoding="utf-8", errors="replace")
    if token is None:
        return {}
    token = token.removeprefix("\ufeff").strip()
    if not token or not all("!" <= character <= "~" for character in token):
        raise ValueError("a token is one word of ASCII characters, saved as UTF-8")
    return {"Authorization": f"Bearer {token}"}


def _doubt(value: bytes | None) -> type[StillframeError]:
    """Once an update may have reached the node, only the node can say that it had no effect."""
    return Unavailable if value is None else OutcomeUnknown


class _Lost(Exception):
    """A lost connection, under a name that aiohttp does not retry."""


async def _send_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Stops aiohttp from repeating a PUT whose connection was lost."""
    try:
        return await send(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise _Lost(error) from error
