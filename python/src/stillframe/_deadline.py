"""The time that a call has, over all its waits and requests."""

import math
import time

from ._errors import Unavailable

SECONDS_MAX = 600

# The node's deadline falls this much before the caller's, so that its reason arrives in time.
_MARGIN_SHARE = 0.1
_MARGIN_SECONDS_MAX = 0.25


class Deadline:
    def __init__(self, seconds: float) -> None:
        if not 0 < seconds <= SECONDS_MAX:
            raise ValueError(f"timeout must be above 0 and at most {SECONDS_MAX} s, not {seconds}")
        self.seconds, self._end = seconds, time.monotonic() + seconds

    def left(self) -> float:
        """The seconds that are left to send the call and get its answer."""
        if (left := self._end - time.monotonic()) <= 0:
            message = f"no time was left of {self.seconds:g} s to send the call"
            raise Unavailable("no_answer", message)
        return left


def node_timeout_ms(seconds: float) -> int:
    return math.ceil((seconds - min(seconds * _MARGIN_SHARE, _MARGIN_SECONDS_MAX)) * 1000)
