"""Writes a site's slot until another program takes over. docs/api.md describes stamps."""

import itertools
import os
import uuid
from collections import deque
from contextlib import suppress
from pathlib import Path

import stillframe

OPENING_SECONDS, OPENING_SECONDS_MAX = 30, 600
"""An opening takes two writes, and a light site may have to wait long before each. But its
connection may also be dead, so the wait doubles with each failure."""
REMEMBERED_VALUES = 100_000
SEQS_A_ROSTER = 1 << 36


class Displaced(Exception):
    """The node has restarted, or another program has opened. Call `Writer.open` again."""


class Replaced(Exception):
    """Another program has opened the slot and written to it."""


class LastWriter:
    """A file that names the last program to write at a node, which forgets that at a restart.

    Without it, only the slot's value tells of a successor.
    """

    def __init__(self, url: str) -> None:
        state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self._path = Path(state, "stillframe/writers", uuid.uuid5(uuid.NAMESPACE_URL, url).hex)
        self._name = uuid.uuid4().bytes
        self._was_named = False

    def is_another(self) -> bool:
        with suppress(OSError):
            return self._was_named and self._path.read_bytes() not in (self._name, b"")
        return False

    def note(self) -> None:
        if not self._was_named or self.is_another():
            self._was_named = False
            with suppress(OSError):
                self._path.parent.mkdir(parents=True, exist_ok=True)
                self._path.write_bytes(self._name)
                self._was_named = True


class Writer:
    """Until `open` is called, its updates have no stamp, and nothing shuts them out."""

    def __init__(self, node: stillframe.AsyncClient) -> None:
        self.node = node
        self._number: int | None = None
        self._steps = itertools.count(1)
        self._sent: dict[int, int] = {}
        """By step, the hash of each of its values that the slot may hold."""
        self._past = deque[int](maxlen=REMEMBERED_VALUES)
        """The hashes of values that the slot has held before."""
        self._opening_seconds = OPENING_SECONDS
        self._has_written = False
        self._last = LastWriter(node.url)
        self._restarted: int | None = None

    async def open(self, value: bytes) -> None:
        """Takes the slot over. No update may be under way."""
        slot = (await self.node.status()).slot
        if self._last.is_another():
            raise Replaced("another program writes this slot")
        if self._has_written and self._number is not None:
            await self._ask_for_successor(value)
        seq = await self._look(slot)
        self._sent[next(self._steps)] = hash(value)
        seconds = self._opening_seconds
        self._opening_seconds = min(2 * seconds, OPENING_SECONDS_MAX)
        try:
            # With `keep`, an opening that arrives after its program has died replaces no one.
            ack = await self._send(value, (seq, 0), seconds, keep=True)
        except stillframe.Refused as refusal:
            # A light site's limit may have fallen below the value that was to be kept.
            if refusal.code != "value_too_large":
                raise
            ack = await self._send(value, (seq, 0), seconds)
        self._number, self._opening_seconds = ack.seq, seconds
        if self._has_written:
            # A successor may have written since the first look.
            await self._look(slot)

    async def update(self, value: bytes) -> None:
        step = next(self._steps)
        self._sent[step] = hash(value)
        self._past.append(hash(value))
        await self._send(value, None if self._number is None else (self._number, step))
        self._sent = {later: it for later, it in self._sent.items() if later >= step}
        self._has_written = True
        if self._number is not None:
            self._last.note()

    async def _ask_for_successor(self, value: bytes) -> None:
        """A successor's values may equal this program's, so only the node can tell of it."""
        try:
            await self.update(value)
        except Displaced as refusal:
            if "has written" in str(refusal.__cause__):
                raise Replaced("another program writes this slot") from refusal

    async def _look(self, slot: int) -> int:
        """The slot's seq, unless another program has overwritten this one's value."""
        view = await self.node.scan()
        own = view.slots[slot]
        if view.restarted != self._restarted:
            # A disaster can bring back any earlier value, and the node may sign it again.
            is_signed_since = own.seq >= (view.restarted or 0) * SEQS_A_ROSTER
            self._has_written &= is_signed_since and hash(own.value) not in self._past
        self._restarted = view.restarted
        self._past.append(hash(own.value))
        if (
            self._has_written
            and own.value is not None
            and hash(own.value) not in self._sent.values()
        ):
            raise Replaced("another program writes this slot")
        return own.seq

    async def _send(
        self,
        value: bytes,
        stamp: tuple[int, int] | None,
        timeout: float | None = None,
        keep: bool = False,
    ) -> stillframe.Ack:
        try:
            return await self.node.update(value, stamp=stamp, keep=keep, timeout=timeout)
        except stillframe.Refused as refusal:
            if refusal.code in ("fenced", "writer_forgotten"):
                raise Displaced from refusal
            raise
