"""Writes the floors on a thread of their own, so that a hanging disk holds up no call for long."""

import threading
from collections.abc import Callable

# A call waits so long for a write. It usually returns with its floor saved, even if the program is
# then killed.
_PATIENCE_SECONDS = 0.2


class Saver:
    """Runs `write`, which saves all that is known when it begins."""

    def __init__(self, write: Callable[[], None]) -> None:
        self._write = write
        self._lock = threading.Lock()
        self._is_due = False
        self._thread: threading.Thread | None = None

    def save(self) -> None:
        """Does not wait if an earlier write is still under way."""
        with self._lock:
            self._is_due = True
            if self._thread:
                return
            # It is no daemon, so a program that ends waits for it.
            thread = threading.Thread(target=self._run, name="stillframe-floors", daemon=False)
            try:
                thread.start()
            except RuntimeError:
                # Python 3.12 starts no thread once the main one has ended.
                self._write()
                return
            self._thread = thread
        thread.join(_PATIENCE_SECONDS)

    def is_busy(self) -> bool:
        return self._thread is not None

    def _run(self) -> None:
        while True:
            with self._lock:
                if not self._is_due:
                    self._thread = None
                    return
                self._is_due = False
            self._write()
