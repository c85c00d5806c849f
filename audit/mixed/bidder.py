"""One site's bids: ranges of periods on two pools, with repeats, give-backs, and lists of what it holds."""

import json
import os
import threading
import time
from typing import TYPE_CHECKING, Any

from ..market import RATING
from .record import OPEN_PERIODS, Event, now, period
from .sites import BID_POOLS, Mood

if TYPE_CHECKING:
    from .load import Load

# What the record keeps of each kind of answer, and under what name.
ANSWERS = {
    "bid": {"granted": "granted", "reason": "reason", "short": "short"},
    "bid-back": {"legs": "left", "kept": "total", "partial": "partial"},
    "bid-list": {"bids": "bids"},
    "bid-range": {"free": "free"},
}


class Bidder:
    """Several threads may share one, and so race on its bids."""

    def __init__(self, load: "Load") -> None:
        self.load, self.rng, self.site = load, load.rng, load.site
        self.bids: list[Event] = []

    def act(self) -> None:
        time.sleep(self.rng.uniform(0, 0.1 if self.site.mute_until.value > now() else 0.6))
        if self.load.fleet.mood.value >= Mood.AT_REST:
            return
        self.bids = [it for it in self.bids if it["legs"][0]["from"] >= period() - 1]
        acts = {self.look: 1, self.list_bids: 1, self.bid: 3, self.cancel: 0.3, self.withdraw: 0.5}
        acts |= {self.repeat: 1.5, self.give_back: 3} if self.bids else {}
        acts = {self.look: 1} if self.site.role == "observer" else acts
        self.rng.choices(list(acts), list(acts.values()))[0]()

    def call(self, kind: str, path: str, body: Event | None = None, **fields: Any) -> None:
        event = self.load.begin(client="http", choice=None, **fields)
        path += f"{'&' if '?' in path else '?'}timeout_ms={event['ms']}"
        request = ("GET", path, None) if body is None else ("POST", path, json.dumps(body).encode())
        status, answer = self.load.http.request(*request)
        event |= {"status": status, "end": now()}
        if status == 200:
            event |= {name: answer[key] for key, name in ANSWERS[kind].items() if key in answer}
        else:
            event["error"] = answer[:330]
        if not self.site.lie:
            self.load.fleet.record.add(kind, **event)
        if status == 200 and answer.get("receipt") and self.rng.random() < 0.3:
            self.load.verify(answer)

    def new_bid(self) -> Event:
        legs = []
        for pool in self.rng.sample(BID_POOLS, self.rng.randint(1, len(BID_POOLS))):
            amounts = [self.rng.randint(1, RATING // self.rng.choice([1, 2, 4])) for _ in range(3)]
            amounts[1] *= self.rng.random() < 0.8
            first = period() + self.rng.randrange(OPEN_PERIODS - 2)
            legs.append({"pool": pool, "from": first, "amounts": amounts[: self.rng.choice([1, 3, 3])]})
        return {"id": os.urandom(100 if self.load.plan.full_lists else 4).hex(), "legs": legs}

    def send(self, bid: Event) -> None:
        self.call("bid", "/v1/bids", bid, **bid)

    def bid(self) -> None:
        self.bids.append(bid := self.new_bid())
        self.send(bid)

    def repeat(self) -> None:
        self.send(self.rng.choice(self.bids or [self.new_bid()]))

    def send_back(self, bid: Event, keep: Event) -> None:
        self.call("bid-back", f"/v1/bids/{bid['id']}/give-back", keep, id=bid["id"], keeps=keep)

    def give_back(self) -> None:
        """It keeps nothing, a cap in each period, a part of one leg, or both of those."""
        bid = self.rng.choice(self.bids or [self.new_bid()])
        leg = self.rng.choice(bid["legs"])
        part = {"legs": [leg | {"amounts": [self.rng.randint(0, it) for it in leg["amounts"]]}]}
        cap = {"keep": self.rng.randint(0, RATING // 4)}
        self.send_back(bid, self.rng.choice([{}, {}, {}, cap, part, cap | part]))

    def cancel(self) -> None:
        """The give-back overtakes its bid."""
        self.send_back(bid := self.new_bid(), {})
        self.send(bid)

    def withdraw(self) -> None:
        """The site lists its bids while one that may be undecided is being given back."""
        bid = self.new_bid()
        calls = [
            threading.Thread(target=self.send, args=[bid], daemon=True),
            threading.Thread(target=self.send_back, args=[bid, {}], daemon=True),
        ]
        for call in calls:
            call.start()
            time.sleep(self.rng.uniform(0, 0.05))
        self.list_bids(races=True)
        for call in calls:
            call.join()

    def list_bids(self, **fields: Any) -> None:
        self.call("bid-list", "/v1/bids", open_from=period(), **fields)

    def look(self) -> None:
        pool, first = self.rng.choice(BID_POOLS), period()
        self.call("bid-range", f"/v1/pools/{pool}?from={first}&count={OPEN_PERIODS}", pool=pool, first=first)
