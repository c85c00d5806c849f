"""Watches, which can be read on after an error, as a generator cannot."""

from collections.abc import AsyncGenerator, AsyncIterator, Callable, Generator, Iterator
from typing import TypeVar

T = TypeVar("T")


class AsyncWatch(AsyncIterator[T]):
    """Views or totals. After an error or a cancelled read, the next read connects again."""

    def __init__(self, connect: Callable[[], AsyncGenerator[T, None]]) -> None:
        self._connect = connect
        self._views = connect()

    async def __anext__(self) -> T:
        try:
            return await anext(self._views)
        except StopAsyncIteration:
            raise
        except BaseException:
            self._views = self._connect()
            raise

    async def aclose(self) -> None:
        await self._views.aclose()


class Watch(Iterator[T]):
    """Views or totals. After an error or a cancelled read, the next read connects again."""

    def __init__(self, connect: Callable[[], Generator[T, None, None]]) -> None:
        self._connect = connect
        self._views = connect()

    def __next__(self) -> T:
        try:
            return next(self._views)
        except StopIteration:
            raise
        except BaseException:
            self._views = self._connect()
            raise

    def close(self) -> None:
        self._views.close()
