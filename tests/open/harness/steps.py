"""The small steps of a script: commands, waits, and checks of its set-up."""

import os
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
U = TypeVar("U")
Done = subprocess.CompletedProcess[str]
# Whether the bug showed, and what was seen.
Verdict = tuple[bool, str]

REPO = Path(__file__).resolve().parents[3]
# Leaves the bug's trigger out, so that the promise should hold.
CONTROL = os.environ.get("CONTROL") == "1"
# Far more than a step of a set-up needs, so that a busy machine breaks none.
SET_UP_SECONDS = 120


class MissedRace(Exception):
    """Chance, or a busy machine, kept a racy script from reaching its case."""


def need(condition: T | None, what: str) -> T:
    """Checks the set-up, and not the promise."""
    if not condition:
        raise RuntimeError(f"the set-up needs that {what}")
    return condition


def within(seconds: float, test: Callable[[], T]) -> T:
    """The first true result of `test`, or its last."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def reach(test: Callable[[], T | None], what: str) -> T:
    """Waits for a step of the set-up."""
    result = within(SET_UP_SECONDS, test)
    if not result and os.getloadavg()[0] > 4 * len(os.sched_getaffinity(0)):
        raise MissedRace(f"the machine is overloaded, and the set-up needs that {what}")
    return need(result, what)


def run(*words: object, **options: Any) -> Done:
    command = [str(it) for it in words]
    return subprocess.run(
        command, capture_output=True, text=True, check=False, **options
    )


def must(*words: object, **options: Any) -> str:
    """Runs a command of the set-up, and returns what it printed."""
    done = run(*words, **options)
    need(done.returncode == 0, f"{words} succeeds: {done.stdout}{done.stderr}")
    return done.stdout


def spawn(log: str, *words: object) -> subprocess.Popen[bytes]:
    """Starts a process, which ends with the script at the latest."""
    with open(f"{log}.log", "a") as file:
        return subprocess.Popen([str(it) for it in words], stdout=file, stderr=file)


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def each(work: Callable[[T], U], items: Sequence[T]) -> list[U]:
    """Does the work for all items at once."""
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))
