"""The newest view of a stream."""

import asyncio
from collections.abc import AsyncIterable

import msgspec

from ._cbor import Views
from ._types import Answer, View


class NewestView:
    """Reads a stream all the while, and keeps only its newest whole view.

    Otherwise a slow caller would be fed old views from the socket's buffers, which can hold
    minutes of small ones.
    """

    def __init__(self, chunks: AsyncIterable[bytes]) -> None:
        self._view: View | None = None
        self._error: Exception | None = None
        self._news = asyncio.Event()
        self._reader = asyncio.create_task(self._read(chunks))

    async def take(self) -> View | None:
        """Waits for a view not yet taken. There is none once the stream has ended."""
        while self._view is None and not self._reader.done():
            self._news.clear()
            await self._news.wait()
        view, self._view = self._view, None
        if self._error is not None and view is None:
            raise self._error
        return view

    def close(self) -> None:
        self._reader.cancel()

    async def _read(self, chunks: AsyncIterable[bytes]) -> None:
        views, last = Views(), None
        try:
            async for chunk in chunks:
                for fields in views.feed(chunk):
                    # The node sends only the slots that differ from its last view.
                    self._view = last = msgspec.convert(fields, Answer).whole(last)
                    self._news.set()
        except Exception as error:
            self._error = error
        finally:
            self._news.set()
