"""A proxy that delays, reorders, drops and holds back a client's requests, by a seed."""

import asyncio
import random
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Self

# An update's head and body come within this time, or it is held back in part.
GATHER_SECONDS = 0.05


@dataclass
class Held:
    """What a client sent on one connection, and has given up on."""

    node: asyncio.StreamWriter
    rest: bytes = b""
    whole: bytearray = field(default_factory=bytearray)
    """The same requests, for a new connection. On HTTP/2 that takes all before them too."""


class Unruly:
    """It holds back only updates, which it knows by `marker` in their values."""

    def __init__(self, port: int, marker: bytes, seed: int) -> None:
        self._port, self._marker, self._random = port, marker, random.Random(seed)
        self._open: list[asyncio.StreamWriter] = []
        self.held: list[Held] = []
        self.is_calm = False

    async def __aenter__(self) -> Self:
        self._server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_: object) -> None:
        self._server.close()
        for writer in self._open:
            writer.close()

    async def deliver(self) -> None:
        """Lets one held request arrive, also if the node has restarted meanwhile."""
        held = self.held.pop(self._random.randrange(len(self.held)))
        if held.node.is_closing():
            _, node = await self._dial()
            node.write(held.whole)
        else:
            held.node.write(held.rest)
        await asyncio.sleep(2 * GATHER_SECONDS)

    async def _dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        reader, writer = await asyncio.open_connection("127.0.0.1", self._port)
        self._open.append(writer)
        return reader, writer

    async def _serve(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        self._open.append(client)
        with suppress(OSError):
            answers, node = await self._dial()
            sent = Held(node)
            back = asyncio.create_task(self._answer(answers, client, sent))
            await self._forward(requests, sent)
            client.close()
            await back
        client.close()

    async def _forward(self, requests: asyncio.StreamReader, sent: Held) -> None:
        while data := await requests.read(1 << 20):
            sent.whole += data
            fate = 1.0 if self.is_calm else self._random.random()
            if fate < 0.02:
                break
            if fate < 0.3 and self._marker in data:
                sent.rest = data
                with suppress(TimeoutError):
                    while more := await asyncio.wait_for(requests.read(1 << 20), GATHER_SECONDS):
                        sent.rest += more
                        sent.whole += more
                self.held.append(sent)
                return
            if fate < 0.6:
                await asyncio.sleep(fate / 30)
            sent.node.write(data)
        sent.node.close()

    async def _answer(
        self, answers: asyncio.StreamReader, client: asyncio.StreamWriter, sent: Held
    ) -> None:
        with suppress(OSError):
            while data := await answers.read(1 << 20):
                if not sent.whole.startswith(b"PRI") and not sent.rest:
                    sent.whole.clear()
                if not client.is_closing():
                    client.write(data)
        sent.node.close()
        client.close()
