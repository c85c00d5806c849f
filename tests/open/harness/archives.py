"""An archive of a fleet of one, in the folder `archive`."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .fleet import PROGRAM, Site, on_loopback, start
from .steps import reach, spawn


class Recorder(Site):
    def __init__(self) -> None:
        super().__init__(1)
        [self.site] = start(on_loopback(1))

    def record(self, value: bytes) -> Any:
        """Runs the archive until it has shown that value, and returns its status."""
        if not hasattr(self, "process") or not self.runs():
            flags = f"--node={self.site.url}", f"--listen=127.0.0.1:{self.api_port}"
            self.process = spawn("archive", PROGRAM, "archive", "--dir=archive", *flags)
        self.site.save(value)
        saved_by = self.site.view()["round"]

        def last_round() -> int:
            return int((self.status().get("last") or {}).get("round", 0))

        reach(lambda: last_round() >= saved_by, "the archive shows the value")
        return reach(self.status, "the archive gives its status")

    @contextmanager
    def paused(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        yield
        self.process.send_signal(signal.SIGCONT)


def tells_of_damage(status: Any) -> bool:
    causes = [it["cause"] for it in status["gaps"]]
    return "damaged" in causes or bool(status["damaged"])
