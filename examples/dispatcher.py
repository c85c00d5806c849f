"""Sites that sell power over one shared line, and never sell more than it carries.

    stillframe up --nodes 4 &
    python examples/dispatcher.py http://127.0.0.1:740{0,1,2,3}

Add --naive to see what goes wrong without claims. docs/dispatcher.md explains the rules.
"""

import argparse
import random
import sys
import time
from collections import Counter
from multiprocessing.pool import ThreadPool
from typing import Annotated

import msgspec

import stillframe

LINE_KW = 1000
"""The most that all sites together may sell for one delivery period."""

SITE_KW = 600
"""The most that one site can deliver, and so the most that a lying site can keep from the rest."""


class Claim(msgspec.Struct, frozen=True):
    """A slot's value: this site has sold at most `kw` for `period`, and nothing for later ones."""

    period: int
    kw: Annotated[int, msgspec.Meta(ge=0, le=SITE_KW)]

    def kw_in(self, period: int) -> int:
        # A site that has moved on no longer says what it sold earlier, so assume the worst.
        return SITE_KW if self.period > period else self.kw if self.period == period else 0

    def plus(self, period: int, kw: int) -> "Claim":
        return Claim(period, self.kw_in(period) + kw)


NOTHING = Claim(period=0, kw=0)


def claim_in(slot: stillframe.Slot) -> Claim | None:
    """`None` if the value is no claim. Its site may be compromised, so it can be anything."""
    if slot.value is None:
        return NOTHING
    try:
        return msgspec.json.decode(slot.value, type=Claim)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


class Dispatcher:
    """Sells for one site. It must be the only writer of its node's slot, one call at a time."""

    def __init__(self, node: stillframe.Client) -> None:
        self.node = node
        self.slot = node.status().slot
        # An earlier dispatcher here may have sold all that it claimed before it died.
        self.sold = claim_in(node.scan().slots[self.slot]) or NOTHING

    def reserve(self, period: int, kw: int) -> bool:
        """Whether the site may sell `kw` more for `period`. An error means no, too."""
        if kw <= 0:
            raise ValueError(f"a sale is above 0 kW, not {kw}")
        claim = self.sold.plus(period, kw)
        view = self.node.scan()
        # This first look only spares the others a hopeless claim. The second one decides.
        if self.fits(claim, view):
            ack, view = self.node.update_then_scan(msgspec.json.encode(claim), fence=view.round)
            if not ack.superseded and self.fits(claim, view):
                self.sold = claim
                return True
        # Withdraws the claim above, or one whose outcome was unknown in an earlier call.
        if claim_in(view.slots[self.slot]) != self.sold:
            self.node.update(msgspec.json.encode(self.sold), fence=view.round)
        return False

    def fits(self, claim: Claim, view: stillframe.View) -> bool:
        taken = 0
        for slot in view.slots:
            other = claim_in(slot)
            # A retired site's last value stays for good, so it must not count as the worst case.
            lapsed = slot.slot in view.retired and not (other and other.period == claim.period)
            if slot.slot != self.slot and not lapsed:
                taken += other.kw_in(claim.period) if other else SITE_KW
        return claim.kw <= SITE_KW and taken + claim.kw <= LINE_KW


class NaiveDispatcher(Dispatcher):
    """Looks, sells and then tells the others. Two that look at once sell the same power."""

    def reserve(self, period: int, kw: int) -> bool:
        claim = self.sold.plus(period, kw)
        if not self.fits(claim, self.node.scan()):
            return False
        self.sold = claim
        self.node.update(msgspec.json.encode(claim))
        return True


def trade(url: str, options: argparse.Namespace) -> Counter[int]:
    """Takes made-up bids at one site, prints each sale, and returns its kW sold by period."""
    sold: Counter[int] = Counter()
    dispatcher = None
    end = time.monotonic() + options.seconds
    with stillframe.Client(url, timeout=options.timeout) as node:
        while time.monotonic() < end:
            # The random pause also parts two sites whose claims collided.
            time.sleep(random.uniform(0, options.period / 10))
            period, kw = int(time.time() / options.period), random.randrange(50, 301)
            try:
                dispatcher = dispatcher or options.kind(node)
                if dispatcher.reserve(period, kw):
                    # A real site commits the power to the grid here.
                    sold[period] += kw
                    sale = {"site": dispatcher.slot, "period": period, "kw": kw}
                    sys.stdout.write(msgspec.json.encode(sale).decode() + "\n")
                    sys.stdout.flush()
            except stillframe.StillframeError as error:
                print(f"{url}: no sale: {type(error).__name__}: {error}", file=sys.stderr)
    return sold


def main() -> int:
    parser = argparse.ArgumentParser(description="Run a dispatcher at each of the given nodes.")
    parser.add_argument("nodes", nargs="+", metavar="URL")
    parser.add_argument("--seconds", type=float, default=10, help="how long to trade")
    parser.add_argument("--period", type=float, default=1, help="seconds in a delivery period")
    parser.add_argument("--timeout", type=float, default=2, help="seconds to wait for a node")
    parser.add_argument(
        "--naive", dest="kind", action="store_const", const=NaiveDispatcher, default=Dispatcher,
        help="sell on a scan alone",
    )  # fmt: skip
    options = parser.parse_args()

    with ThreadPool(len(options.nodes)) as pool:
        sold = sum(pool.map(lambda url: trade(url, options), options.nodes), Counter[int]())
    oversold = sum(kw > LINE_KW for kw in sold.values())
    peak = max(sold.values(), default=0)
    summary = (
        f"{oversold} of {len(sold)} periods oversold. The most sold was {peak} of {LINE_KW} kW."
    )
    print(summary, file=sys.stderr)
    return 1 if oversold or not sold else 0


if __name__ == "__main__":
    sys.exit(main())
