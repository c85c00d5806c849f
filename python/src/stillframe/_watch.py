"""Watches, which can be read on after an error, as a generator cannot."""

from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterator

from ._types import View


class AsyncWatch(AsyncIterator[View]):
    """A node's views. After an error or a cancelled read, the next read connects again."""

    def __init__(self, connect: Callable[[], AsyncGenerator[View, None]]) -> None:
        self._connect = connect
        self._views = connect()

    async def __anext__(self) -> View:
        try:
            return await anext(self._views)
        except StopAsyncIteration:
            raise
        except BaseException:
            self._views = self._connect()
            raise

    async def aclose(self) -> None:
        await self._views.aclose()


class Watch(Iterator[View]):
    """A node's views. After an error or a cancelled read, the next read connects again."""

    def __init__(self, connect: Callable[[], Generator[View, None, None]]) -> None:
        self._connect = connect
        self._views = connect()

    def __next__(self) -> View:
        try:
            return next(self._views)
        except StopIteration:
            raise
        except BaseException:
            self._views = self._connect()
            raise

    def close(self) -> None:
        self._views.close()
