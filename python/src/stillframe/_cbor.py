"""Decodes views from CBOR while their bytes arrive.

cbor2 can only decode an item that has arrived whole. Waiting for a whole view would hold it twice,
and a stream does not say where one ends. So this opens a view's map and its lists, and gives cbor2
the members that have arrived.
"""

import io
import struct
from typing import Any

import cbor2
import msgspec

_ARRAY, _MAP = 4, 5
_HEARTBEAT = b"\xf6"
_ARRAY_HEAD = struct.Struct(">BI")
_LONG_ARRAY = 0x9A
# The keys whose lists can be long.
_LISTS = "slots", "numbers", "seqs", "digests", "values"


class Views:
    def __init__(self) -> None:
        self._unread = b""
        self._view: dict[str, Any] = {}
        self._fields_left = self._members_left = 0
        self._list = ""
        """The key of the list that is open."""
        self._member_bytes: dict[str, float] = dict.fromkeys(_LISTS, 1 << 16)
        """The mean size of the last members of each list."""

    def feed(self, chunk: bytes) -> list[dict[str, Any]]:
        """The views that end in this next part of the stream."""
        # `_read_members` needs room before the first item.
        done = _ARRAY_HEAD.size
        file, views = io.BytesIO(b"".join([bytes(done), self._unread, chunk])), []
        end = file.seek(done) + len(self._unread) + len(chunk)
        try:
            while done < end:
                if self._members_left:
                    self._read_members(file, end)
                elif self._fields_left:
                    self._read_field(file)
                elif file.read(1) != _HEARTBEAT:
                    file.seek(done)
                    self._fields_left = _length(file, _MAP)
                done = file.tell()
                if not (self._members_left or self._fields_left) and self._view:
                    views.append(self._view)
                    self._view = {}
        except (cbor2.CBORDecodeEOF, EOFError):
            file.seek(done)  # The item goes on in the next chunk.
        except cbor2.CBORDecodeError as error:
            raise msgspec.DecodeError(str(error)) from error
        self._unread = file.read()
        return views

    def is_within_view(self) -> bool:
        return bool(self._unread or self._fields_left or self._members_left)

    def _read_field(self, file: io.BytesIO) -> None:
        if (name := str(cbor2.load(file))) in _LISTS:
            self._members_left, self._list, self._view[name] = _length(file, _ARRAY), name, []
        else:
            self._view[name] = cbor2.load(file)
        self._fields_left -= 1

    def _read_members(self, file: io.BytesIO, end: int) -> None:
        """Reads as many as have likely arrived: a call of cbor2 costs more than a small slot.

        They become one item when an array's head is written over the bytes before them.
        """
        start, size = file.tell() - _ARRAY_HEAD.size, self._member_bytes[self._list]
        likely = (end - start) / size
        count = self._members_left if likely >= self._members_left else max(1, int(0.9 * likely))
        while True:
            file.seek(start)
            file.write(_ARRAY_HEAD.pack(_LONG_ARRAY, count))
            file.seek(start)
            try:
                # By default cbor2 reads 4 KiB at a time, and copies a larger value piece by piece.
                members = cbor2.load(file, read_size=int((1.1 * count + 1) * size))
                break
            except cbor2.CBORDecodeEOF:
                if not (count := count // 2):
                    raise
        self._members_left -= count
        self._member_bytes[self._list] = (file.tell() - start) / count
        self._view[self._list] += members


def _length(file: io.BytesIO, major_type: int) -> int:
    """Reads the head of an array or a map (RFC 8949, section 3)."""
    found, length = divmod(_read(file, 1)[0], 32)
    if found != major_type or length > 27:
        raise msgspec.DecodeError("it is no view in CBOR")
    return length if length < 24 else int.from_bytes(_read(file, 1 << (length - 24)))


def _read(file: io.BytesIO, length: int) -> bytes:
    if len(data := file.read(length)) < length:
        raise EOFError
    return data
