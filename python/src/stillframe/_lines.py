"""The newest line of a stream."""

import asyncio
from collections.abc import AsyncIterable


class NewestLine:
    """Reads a stream all the while, and keeps only its newest whole line that is not empty.

    Otherwise a slow caller would be fed old lines from the socket's buffers, which can hold
    minutes of small views.
    """

    def __init__(self, chunks: AsyncIterable[bytes]) -> None:
        self._line = b""
        self._error: Exception | None = None
        self._news = asyncio.Event()
        self._reader = asyncio.create_task(self._read(chunks))

    async def take(self) -> bytes:
        """Waits for a line not yet taken. It is empty once the stream has ended."""
        while not self._line and not self._reader.done():
            self._news.clear()
            await self._news.wait()
        line, self._line = self._line, b""
        if self._error is not None and not line:
            raise self._error
        return line

    def close(self) -> None:
        self._reader.cancel()

    async def _read(self, chunks: AsyncIterable[bytes]) -> None:
        parts: list[bytes] = []
        try:
            async for chunk in chunks:
                while (end := chunk.find(b"\n")) >= 0:
                    self._line = b"".join([*parts, chunk[:end]]) or self._line
                    parts, chunk = [], chunk[end + 1 :]
                    self._news.set()
                parts.append(chunk)
        except Exception as error:
            self._error = error
        finally:
            self._news.set()
