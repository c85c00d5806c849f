"""A site's earlier claims, which must stay in its report while they may hold a sale."""

import math
import time

from fleet import PERIODS_AHEAD_MAX, SHELVED_MAX, Claim, Report, Span, are_sales_over


class Shelf:
    """Has a fixed size, and yet forgets a claim only once its sales are over.

    Other sites' clocks can move a claim's date any number of times, and no site can tell which date
    was right. So the claims that do not fit are joined into one span, which elapsed time ends.
    """

    def __init__(self, inherited: Report | None = None) -> None:
        now = time.monotonic()
        self._shelved_at = dict.fromkeys(inherited.shelved if inherited else (), now)
        self.overflow = inherited.overflow if inherited else None
        self._overflow_at = now if self.overflow else -math.inf
        """When the newest claim in `overflow` was shelved."""

    @property
    def claims(self) -> tuple[Claim, ...]:
        return tuple(self._shelved_at)

    def add(self, claim: Claim, period_seconds: float) -> None:
        # One claim for each period is enough: the highest.
        for earlier in self.claims:
            if earlier.period == claim.period:
                del self._shelved_at[earlier]
                claim = Claim(claim.period, max(claim.kw, earlier.kw))
        self._shelved_at[claim] = time.monotonic()
        if len(self._shelved_at) > SHELVED_MAX:
            oldest = self.claims[0]
            shelved_at = self._shelved_at.pop(oldest)
            if not are_sales_over(shelved_at, period_seconds):
                span = Span(oldest.period, oldest.kw, first=oldest.period - PERIODS_AHEAD_MAX)
                self.overflow, self._overflow_at = span.join(self.overflow or span), shelved_at

    def expire(self, period_seconds: float) -> None:
        """Ends the overflow when due. It may span years, so it must not wait for its date."""
        if are_sales_over(self._overflow_at, period_seconds):
            self.overflow = None
