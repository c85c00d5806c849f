"""Just enough HTTP/1.1, HTTP/2 and CBOR to see exactly what a node sends."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from typing import Any

# What a request raises when its connection breaks or its node never answers.
LOST = (OSError, EOFError, TimeoutError)


@dataclass(frozen=True)
class Address:
    host: str
    port: int
    make_socket: Callable[[], socket.socket] = socket.socket

    async def dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        sock = self.make_socket()
        try:
            sock.setblocking(False)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            async with asyncio.timeout(5):
                await asyncio.get_running_loop().sock_connect(sock, (self.host, self.port))
        except BaseException:
            sock.close()
            raise
        return await asyncio.open_connection(sock=sock, limit=1 << 20)


class Http1:
    """One keep-alive connection."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.headers: dict[str, str] = {}

    async def begin(
        self, method: str, path: str, body: bytes = b"", extra: str = "", host: str = "localhost"
    ) -> int:
        """Sends a request, and returns the answer's status."""
        head = f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n{extra}\r\n"
        self.writer.write(head.encode() + body)
        first, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().strip().lower().split("\r\n")
        self.headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
        return int(first.split()[1])

    async def chunks(self) -> AsyncGenerator[bytes, None]:
        if "content-length" in self.headers:
            yield await self.reader.readexactly(int(self.headers["content-length"]))
            return
        while size := int(await self.reader.readuntil(b"\r\n"), 16):
            yield (await self.reader.readexactly(size + 2))[:-2]
        await self.reader.readexactly(2)

    async def request(
        self, method: str, path: str, body: bytes = b"", extra: str = "", host: str = "localhost"
    ) -> tuple[int, bytes]:
        status = await self.begin(method, path, body, extra, host)
        return status, b"".join([chunk async for chunk in self.chunks()])


class Pool:
    """A node's idle HTTP/1.1 connections."""

    def __init__(self, address: Address) -> None:
        self.address = address
        self.idle: list[Http1] = []

    @contextlib.asynccontextmanager
    async def connection(self, seconds: float | None) -> AsyncGenerator[Http1, None]:
        while self.idle and self.idle[-1].reader.at_eof():
            self.idle.pop().writer.close()
        connection = self.idle.pop() if self.idle else Http1(*await self.address.dial())
        try:
            async with asyncio.timeout(seconds):
                yield connection
        except BaseException:
            connection.writer.transport.abort()
            raise
        self.idle.append(connection)


DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM = ACK = 1
END_HEADERS = 4


class Http2:
    """One connection for pipelined updates. It reads bodies only, and so needs no HPACK decoder."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.next_stream = 1
        self.window = 65535
        self.waiting: dict[int, tuple[bytearray, asyncio.Future[bytes | None]]] = {}
        writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, b"")
        self.send(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        self.reading = asyncio.create_task(self.read())

    def send(self, kind: int, flags: int, stream: int, payload: bytes) -> None:
        self.writer.write(struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload)

    def put(self, path: str, bodies: list[bytes], backwards: bool) -> list[asyncio.Future[bytes | None]]:
        """Begins the requests in order, and may send their bodies in the opposite one.

        Each body must fit one frame, and all of them `window`. A lost answer is None.
        """
        fields = {":method": "PUT", ":scheme": "http", ":authority": "localhost", ":path": path}
        block = b"".join(b"\0%c%s%c%s" % (len(k), k.encode(), len(v), v.encode()) for k, v in fields.items())
        streams = [(self.next_stream + 2 * i, body) for i, body in enumerate(bodies)]
        self.next_stream += 2 * len(bodies)
        for stream, _ in streams:
            self.waiting[stream] = (bytearray(), asyncio.get_running_loop().create_future())
            self.send(HEADERS, END_HEADERS, stream, block)
        for stream, body in reversed(streams) if backwards else streams:
            self.window -= len(body)
            self.send(DATA, END_STREAM, stream, body)
        return [self.waiting[stream][1] for stream, _ in streams]

    def finish(self, stream: int, whole: bool) -> None:
        body, answer = self.waiting.pop(stream)
        if not answer.done():
            answer.set_result(bytes(body) if whole else None)

    async def read(self) -> None:
        try:
            while True:
                word, flags, stream = struct.unpack(">IBI", await self.reader.readexactly(9))
                kind, payload = word & 255, await self.reader.readexactly(word >> 8)
                if kind in (SETTINGS, PING) and not flags & ACK:
                    self.send(kind, ACK, 0, payload if kind == PING else b"")
                elif kind == WINDOW_UPDATE and stream == 0:
                    self.window += int.from_bytes(payload)
                elif kind == DATA and stream in self.waiting:
                    self.waiting[stream][0].extend(payload)
                    if flags & END_STREAM:
                        self.finish(stream, True)
                elif kind == RST_STREAM and stream in self.waiting:
                    self.finish(stream, False)
                elif kind == GOAWAY:
                    return
        except LOST:
            pass
        finally:
            self.writer.transport.abort()
            for stream in list(self.waiting):
                self.finish(stream, False)


def cbor(data: bytes, at: int = 0) -> tuple[Any, int]:
    """Decodes the item at an offset, and returns it with the offset of the next."""
    major, size = divmod(data[at], 32)
    at += 1
    if major == 7:
        return {20: False, 21: True, 22: None}[size], at
    if size > 27:
        raise ValueError("an item of indefinite length")
    if size >= 24:
        width = 1 << (size - 24)
        size, at = int.from_bytes(data[at : at + width]), at + width
    if major == 0:
        return size, at
    if major in (2, 3):
        raw = data[at : at + size]
        return raw if major == 2 else raw.decode(), at + size
    items = []
    for _ in range(size * {4: 1, 5: 2}[major]):
        item, at = cbor(data, at)
        items.append(item)
    return items if major == 4 else dict(zip(items[::2], items[1::2], strict=True)), at
