"""Clients that keep calling, and a record of their calls."""

import os
import time
from collections.abc import Sequence
from dataclasses import dataclass

from harness.fleet import Site
from harness.steps import background, reach


@dataclass
class Call:
    site: Site
    kind: str
    began: float
    ended: float
    has_failed: bool


class Load:
    """Gives each site a client for each kind of call, until its node ends. Calls have the default timeout."""

    def __init__(
        self,
        sites: Sequence[Site],
        value_bytes: int = 2048,
        pause: float = 0.3,
        kinds: Sequence[str] = ("updates", "scans"),
    ) -> None:
        self.value_bytes, self.pause = value_bytes, pause
        self.calls: list[Call] = []
        for site in sites:
            for kind in kinds:
                background(self.keep_calling, site, kind)

    def keep_calling(self, site: Site, kind: str) -> None:
        while site.runs():
            began, value = time.monotonic(), os.urandom(self.value_bytes)
            request = (
                ("PUT", "/v1/slot", value)
                if kind == "updates"
                else ("GET", "/v1/scan", None)
            )
            status, _ = site.call(*request)
            self.calls.append(Call(site, kind, began, time.monotonic(), status != 200))
            time.sleep(self.pause)

    def failures(
        self, sites: Sequence[Site], after: float, seconds: float
    ) -> list[Call]:
        """Waits, and returns the failed calls at these sites that began at least `after` seconds from now."""
        since = time.monotonic() + after
        time.sleep(after + seconds)

        def judged() -> list[Call]:
            return [it for it in self.calls if it.began >= since and it.site in sites]

        reach(
            lambda: {it.site for it in judged()} >= set(sites),
            "a call ends at every site",
        )
        return [it for it in judged() if it.has_failed]
