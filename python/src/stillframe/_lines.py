"""The newest line of a stream."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterable


async def newest_lines(chunks: AsyncIterable[bytes]) -> AsyncGenerator[bytes, None]:
    """Yields the newest whole line that is not empty, each time that the caller is ready.

    The stream is read all the while. Otherwise a slow caller would be fed old lines from the
    socket's buffers, which can hold minutes of small views.
    """
    newest = b""
    news = asyncio.Event()

    async def read() -> None:
        nonlocal newest
        parts: list[bytes] = []
        async for chunk in chunks:
            while (end := chunk.find(b"\n")) >= 0:
                newest = b"".join([*parts, chunk[:end]]) or newest
                parts, chunk = [], chunk[end + 1 :]
                news.set()
            parts.append(chunk)

    reader = asyncio.create_task(read())
    reader.add_done_callback(lambda _: news.set())
    try:
        while not reader.done() or newest:
            if newest:
                line, newest = newest, b""
                yield line
            else:
                news.clear()
                await news.wait()
        reader.result()
    finally:
        reader.cancel()
        await asyncio.gather(reader, return_exceptions=True)
