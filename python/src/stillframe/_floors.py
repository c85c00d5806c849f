"""Keeps a client from accepting a round below one that it has seen.

A node that was restored from a backup can serve an old state, and be unable to tell. Its client can
tell, because a cluster's rounds never go back. Nothing signs the cluster and the round that an
answer names, so a floor binds only the address that it came from.

The files are those of the Rust client and the commands. Each floor is the name of an empty file, so
programs that share the folder need no lock, and a power cut tears nothing.
"""

import itertools
import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from yarl import URL

HEADER = "stillframe-floor"
BEHIND = "behind"

_CLUSTERS_MAX = 8
# Each roster has its own 2^36 rounds.
_ROUND_BITS = 36
_FLOOR = re.compile(r"([0-9a-f]{32})\.([0-9]{1,20})")

Floor = tuple[str, int]
"""A cluster, and a round that it has reached."""


class Floors:
    """The floors of one address: one for each of the last clusters that answered there."""

    def __init__(self, url: URL, saves: bool) -> None:
        self._folder = _folder_of(url) if saves else None
        # It is replaced and never changed, so a call can keep the floors that it began with.
        self.known: Mapping[str, int] = _highest(_list(self._folder) if self._folder else [])

    def raise_to(self, cluster: str, round_: int) -> None:
        before = self.known.get(cluster, 0)
        if round_ <= before:
            return
        self.known = _highest([(cluster, round_), *self.known.items()])
        if self._folder and round_ >> _ROUND_BITS > before >> _ROUND_BITS:
            # The answer is right, so a folder that cannot be written must not fail the call.
            with suppress(OSError):
                _save(self._folder, (cluster, round_))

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


def _save(folder: Path, floor: Floor) -> None:
    """Adds `floor` to a folder, and only then deletes what it outdates."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _text(floor)).touch()
    for path in folder / _text(floor), folder:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    saved = _list(folder)
    for outdated in set(saved) - _highest([floor, *saved]).items():
        (folder / _text(outdated)).unlink()
