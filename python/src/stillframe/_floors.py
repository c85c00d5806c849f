"""Keeps a client from accepting a round below one that it has seen.

A node that was restored from a backup can serve an old state, and be unable to tell. Its client can
tell, because a cluster's rounds never go back. Nothing signs the cluster and the round that an
answer names, so a floor binds only the address that it came from. Once such a node has made up the
rounds, a client can still tell by a slot whose seq has fallen.

The files are those of the Rust client and the commands. Each floor is the name of an empty file, so
programs that share the folder need no lock, and a power cut tears nothing. A file beside the folder
has a cluster's id, and then each slot's seq. Programs that race there write only true seqs.
"""

import asyncio
import itertools
import os
import re
import struct
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from yarl import URL

from ._choice import SLOT_MAX
from ._saver import Saver
from ._types import Ack, Slot, View

HEADER = "stillframe-floor"
BEHIND = "behind"

_CLUSTERS_MAX = 8
# Each roster has its own 2^36 rounds.
_ROUND_BITS = 36
_FLOOR = re.compile(r"([0-9a-f]{32})\.([0-9]{1,20})")

Floor = tuple[str, int]
"""A cluster, and a round that it has reached."""
Seqs = tuple[str, Mapping[int, int]]
"""The cluster that answered last, and the highest seq that each of its slots has shown."""


class Floors:
    """The floors of one address: one for each of the last clusters that answered there."""

    def __init__(self, url: URL, saves: bool) -> None:
        self._folder = _folder_of(url) if saves else None
        self.seqs: Seqs = ("", {})
        if self._folder and (saved := _list(self._folder)):
            self.seqs = saved[0][0], dict(enumerate(_read_seqs(self._folder, saved[0][0])))
        # The rounds are read last, so that none of the seqs is from a round above them. Both are
        # replaced and never changed, so a call can keep those that it began with.
        self.known: Mapping[str, int] = _highest(_list(self._folder) if self._folder else [])
        self._saved: tuple[Mapping[str, int], Seqs] = self.known, self.seqs
        self._saver = Saver(self._write)

    def raise_to(self, cluster: str, round_: int) -> None:
        if cluster != self.seqs[0]:
            self.seqs = cluster, {}
        if round_ <= self.known.get(cluster, 0):
            return
        self.known = _highest([(cluster, round_), *self.known.items()])
        if self._folder:
            self._saver.save()

    def raise_seqs(self, shown: Iterable[Slot | Ack]) -> None:
        cluster, seqs = self.seqs
        risen = {it.slot: it.seq for it in shown if it.seq > seqs.get(it.slot, 0)}
        if cluster and risen:
            self.seqs = cluster, {**seqs, **risen}
            if self._folder:
                self._saver.save()

    async def flush(self) -> None:
        """Waits until all is written, however long that takes."""
        while self._saver.is_busy():  # noqa: ASYNC110 (only a slow disk gets here)
            await asyncio.sleep(0.01)

    def _write(self) -> None:
        """The answers were right, so a folder that cannot be written must not fail a call."""
        assert self._folder
        # The seqs are taken first and written last, so that none is from a round above its floor.
        seqs, known = self.seqs, self.known
        (known_before, seqs_before), self._saved = self._saved, (known, seqs)
        for cluster, round_ in reversed([*known.items()]):
            if round_ > (before := known_before.get(cluster, 0)):
                with suppress(OSError):
                    _save(self._folder, (cluster, round_), before)
        earlier = seqs_before[1] if seqs_before[0] == seqs[0] else {}
        if risen := {slot: seq for slot, seq in seqs[1].items() if seq != earlier.get(slot)}:
            with suppress(OSError):
                _save_seqs(self._folder, seqs[0], risen)

    def fallen(self, view: View, before: Seqs) -> str | None:
        """Names a slot that is below its seq in `before`."""
        seqs = before[1] if before[0] == self.seqs[0] else {}
        # A restart after a disaster may lose the seqs of earlier rosters, and says so.
        kept_from = (view.restarted or 0) << _ROUND_BITS
        for it in view.slots:
            if it.seq < (floor := seqs.get(it.slot, 0)) and floor >= kept_from:
                return f"slot {it.slot} at seq {it.seq}, and it has shown seq {floor}"
        return None

    def headers(self) -> dict[str, str]:
        return {HEADER: ",".join(map(_text, self.known.items()))} if self.known else {}

    def advice(self) -> str:
        delete = f"delete {self._folder} and " if self._folder else ""
        return (
            f"If the later rounds are lost for good, or the node had lied, {delete}start the "
            "client again."
        )


def named_in(headers: Mapping[str, str]) -> Floor | None:
    """The cluster and the round that an answer names."""
    if HEADER not in headers:
        return None
    if floor := _parse(headers[HEADER]):
        return floor
    raise msgspec.ValidationError("its floor is malformed")


def _parse(text: str) -> Floor | None:
    match = _FLOOR.fullmatch(text)
    return (match[1], int(match[2])) if match and int(match[2]) < 1 << 64 else None


def _text(floor: Floor) -> str:
    return "{}.{}".format(*floor)


def _folder_of(url: URL) -> Path | None:
    name = re.sub(r"[^a-z0-9.-]", "_", f"{url.raw_host}_{url.port}".lower())
    if path := url.raw_path.rstrip("/")[1:]:
        name += f"+{path.encode().hex()}"
    state = Path(os.environ.get("XDG_STATE_HOME", ""))
    try:
        state = state if state.is_absolute() else Path.home() / ".local/state"
    except RuntimeError:
        return None
    return state / "stillframe/floors" / name


def _highest(floors: Iterable[Floor]) -> dict[str, int]:
    """The highest floor of each of the first clusters."""
    kept: dict[str, int] = {}
    for cluster, round_ in floors:
        kept[cluster] = max(kept.get(cluster, 0), round_)
    return dict(itertools.islice(kept.items(), _CLUSTERS_MAX))


def _list(folder: Path) -> list[Floor]:
    """The floors in a folder, the newest first."""
    try:
        files = sorted(folder.iterdir(), key=_written, reverse=True)
    except OSError:
        return []
    return [floor for file in files if (floor := _parse(file.name))]


def _written(file: Path) -> float:
    try:
        return file.stat().st_mtime
    except OSError:
        # Another program may just have replaced the file. Its name still counts.
        return 0


def _save(folder: Path, floor: Floor, before: int) -> None:
    """Adds `floor` to a folder, and only then deletes what it outdates."""
    is_new_roster = floor[1] >> _ROUND_BITS > before >> _ROUND_BITS
    if not is_new_roster:
        with suppress(FileNotFoundError):
            (folder / _text((floor[0], before))).replace(folder / _text(floor))
            return
    # Whoever has deleted the floors wants the seqs forgotten too.
    if not _list(folder):
        _seq_file(folder).unlink(missing_ok=True)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _text(floor)).touch()
    for path in (folder / _text(floor), folder) if is_new_roster else ():
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    saved = _list(folder)
    for outdated in set(saved) - _highest([floor, *saved]).items():
        (folder / _text(outdated)).unlink()


def _seq_file(folder: Path) -> Path:
    return folder.with_name(f"{folder.name}@seqs")


def _read_seqs(folder: Path, cluster: str) -> list[int]:
    with suppress(OSError):
        if (data := _seq_file(folder).read_bytes())[:16].hex() == cluster:
            return list(struct.unpack_from(f">{len(data) // 8 - 2}Q", data, 16))
    return []


def _save_seqs(folder: Path, cluster: str, risen: Mapping[int, int]) -> None:
    seqs = _read_seqs(folder, cluster)
    # Another cluster's seqs must not stay behind this one's.
    with _seq_file(folder).open("r+b" if seqs else "wb", buffering=0) as file:
        for slot, seq in risen.items():
            if 0 <= slot <= SLOT_MAX and seq < 1 << 64:
                seqs += [0] * (slot + 1 - len(seqs))
                seqs[slot] = max(seqs[slot], seq)
        file.write(bytes.fromhex(cluster) + struct.pack(f">{len(seqs)}Q", *seqs))
