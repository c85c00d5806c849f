"""One site's clients. They run in a process of their own, and record every call."""

import itertools
import json
import os
import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from ..market import RATING
from . import totals
from .archivist import Archivist
from .bidder import Bidder
from .clients import WATCH_MS, Client, Commands, Http, Python, Reply, Rust, fields_of
from .record import OPEN_PERIODS, Event, name_of, now, period
from .sites import Fleet, Mood, Site

PATIENT_MS = 5000
# A repeated call at a node of 0.4.0 can get a receipt that shows no room, which `verify` rightly refuses.
BARE_REPEAT = "check the receipt of the first call"
MARKET_FIELDS = "granted", "reason", "kept", "free", "limit", "lost", "sites"


class Load:
    def __init__(self, fleet: Fleet, site: Site) -> None:
        self.fleet, self.site, self.plan = fleet, site, fleet.plan
        self.rng, self.http = random.Random(f"{fleet.seed} {site.name}"), Http()
        self.clients: dict[str, Client] = {
            "http": self.http,
            "python": Python(),
            "rust": Rust(fleet.program),
            "commands": Commands(fleet.program),
        }
        self.choices = [None] * 4 + [sorted(self.rng.sample(self.owners(), count)) for count in (1, 2, 4)]
        self.claims: list[Event] = []

    def owners(self) -> list[int]:
        return [slot for slot in self.fleet.owners[:] if slot >= 0]

    def run(self) -> None:
        acts = [self.stamped, self.fenced] * 2 if self.plan.ranked else [self.update, self.late_update]
        acts += [self.scan, self.scan] + [Bidder(self).act] * self.plan.bidders
        acts += [lambda: totals.ask(self)] * self.plan.totals + [Archivist(self).act] * self.site.has_archive
        acts += [self.market] * self.plan.traders + [self.ages] * self.plan.asks_ages + [self.watch]
        threads = [threading.Thread(target=self.repeat, args=[act], daemon=True) for act in acts]
        for thread in threads:
            thread.start()
        for thread in threads[:-1]:  # A watch can wait for ever.
            thread.join()

    def repeat(self, act: Callable[[], None]) -> None:
        try:
            while self.fleet.mood.value != Mood.OVER and not self.site.is_gone.value:
                act()
                time.sleep(self.rng.expovariate(1 / self.plan.gap))
        except Exception:
            self.fleet.record.complain("client", traceback.format_exc()[-500:])

    def begin(self, **fields: Any) -> Event:
        """Draws how a call is made. Some are given up so soon that their requests are still on their way."""
        ms = PATIENT_MS if self.rng.random() < 0.85 else self.rng.choice([1, 5, 30, 200])
        (client,) = self.rng.choices(list(self.clients), [10, 7, 7, 1])
        site, choice = self.site, self.rng.choice(self.choices)
        role = "light" if site.is_demoted.value else site.role
        how = {"client": client, "ms": ms, "patient": ms == PATIENT_MS, "choice": choice}
        event = {"site": site.name, "slot": site.slot, "role": role, **how, "start": now()}
        if self.plan.wide:
            event |= {"whole": self.owners(), "asks_all": not choice and self.rng.random() < 0.02}
            event["choice"] = choice and sorted(self.rng.sample(self.owners(), len(choice)))
        if self.keeps_to_main_slots():
            main = range(self.plan.voters + self.plan.followers)
            event["choice"] = sorted(self.rng.sample(main, self.rng.choice([1, 3, len(main)])))
        return event | fields

    def keeps_to_main_slots(self) -> bool:
        """Half of the followers always do. The rest need all slots from some seconds after each start."""
        is_early = self.site.slot % 2 == 0 or now() < self.site.mute_until.value + 6
        return self.plan.main_slots and self.site.role == "follower" and is_early

    def finish(self, kind: str, event: Event, reply: Reply) -> None:
        event |= {"status": reply[0], "end": now()}
        self.narrow(event)
        if reply[0] != 200:
            event["error"] = reply[1][:330]
        elif kind in ("update", "scan", "watch"):
            event |= fields_of(reply[1], event) if "slots" in reply[1] else {}
            event |= {"ack": reply[1].get("update", reply[1])} if kind == "update" else {}
        else:
            event |= {key: reply[1][key] for key in MARKET_FIELDS if key in reply[1]}
        if not self.site.lie:
            self.fleet.record.add(kind, **event)

    def narrow(self, event: Event) -> None:
        """The slots that a call named are no whole view if a site has joined since."""
        if self.plan.wide and not event["asks_all"] and event["whole"] != self.owners():
            event["choice"] = event["choice"] or event["whole"]

    @staticmethod
    def slots(event: Event) -> str | None:
        slots = event["choice"] or (None if event.get("asks_all") else event.get("whole"))
        return ",".join(map(str, slots)) if slots else None

    def value(self) -> bytes | None:
        if self.fleet.mood.value != Mood.USUAL or self.site.mute_until.value > now():
            return None
        is_light = self.site.role not in ("voter", "follower") or self.site.is_demoted.value
        sizes = [8, 256] if is_light else [8, 2000, 2000, 2000] + [65536, 20000, 20000] * self.plan.large
        if self.plan.equal and self.rng.random() < 0.6:
            return self.rng.choice([b"", b"=" * sizes[-1]])
        size = self.rng.choice(sizes)
        return totals.value(self, size) if self.plan.totals else os.urandom(size)

    def ticket(self) -> str:
        status, answer = self.http.request("POST", "/v1/ticket")
        return f"&ticket={answer['ticket']}" if status == 200 else ""

    def update(self) -> None:
        if (value := self.value()) is None:
            return
        call = self.rng.choice(["update", "update", "update-then-scan"])
        event = self.begin(value=name_of(value), **{"choice": None} if call == "update" else {})
        event["patient"] &= self.site.role != "observer"
        slots = None if call == "update" else self.slots(event)
        reply = self.clients[event["client"]].call(call, event["ms"], slots, value)
        # A bare request that was given up has no place in the order.
        self.finish("update", event | {"placed_by": None if event["client"] == "http" else now()}, reply)
        time.sleep(2 * (self.site.role == "observer"))

    def late_update(self) -> None:
        """Its request is held up for seconds, as by a proxy, while later ones pass it."""
        event = self.begin(client="http", patient=False, choice=None)
        if (value := self.value()) is not None and (ticket := self.ticket()):
            event |= {"value": name_of(value), "placed_by": now(), "late": True}
            time.sleep(self.rng.uniform(0, 4))
            self.finish("update", event, self.http.call("update", event["ms"], None, value, ticket))

    def ranked(self, **rank: Any) -> Any:
        """Sends an update with a stamp or a fence, sometimes late. Returns its acknowledgment, or None."""
        if (value := self.value()) is None:
            return None
        time.sleep(self.rng.choice([0, 0, 0, self.rng.random()]))
        event = self.begin(client="http", patient=False, choice=None, value=name_of(value), placed_by=None)
        more = "".join(f"&{key}={'.'.join(map(str, parts))}" for key, parts in rank.items())
        reply = self.http.call("update", event["ms"], None, value, more)
        self.finish("update", event | rank, reply)
        return reply[1] if reply[0] == 200 else None

    def own_view(self) -> Any:
        status, view = self.http.call("scan", PATIENT_MS, None)
        return view if status == 200 and self.site.role != "observer" else None

    def stamped(self) -> None:
        """One program's turn as the slot's writer. A rival keeps taking over."""
        view = self.own_view()
        opening = view and self.ranked(stamp=(view["slots"][self.site.slot]["seq"], 0))
        for step in range(1, 8) if opening else ():
            self.ranked(stamp=(opening["seq"], step))

    def fenced(self) -> None:
        """It uses each fence twice."""
        if view := self.own_view():
            for _ in range(2):
                self.ranked(fence=[view["round"]])

    def scan(self) -> None:
        event = self.begin()
        if event["client"] != "http" or self.rng.random() > self.plan.proofs:
            reply = self.clients[event["client"]].call("scan", event["ms"], self.slots(event))
            return self.finish("scan", event, reply)
        reply = self.http.call("scan", event["ms"], self.slots(event), more="&proof=true")
        self.finish("scan", event | {"has_proof": True}, reply)
        if reply[0] == 200 and reply[1]["round"]:
            self.verify(reply[1])

    def watch(self) -> None:
        event = self.begin(patient=False)
        views = self.clients[event["client"]].watch(self.slots(event))
        for view in itertools.takewhile(lambda _: now() < event["start"] + WATCH_MS / 1000, views):
            self.finish("watch", dict(event), (200, view))
        views.close()
        time.sleep(self.rng.uniform(0, 2))

    def ages(self) -> None:
        start = now()
        status, answer = self.http.request("GET", "/v1/overview")
        if status == 200 and not self.site.lie:
            ages = [(row["seq"], row["age_min_ms"], row["age_ms"]) for row in answer["slots"]]
            self.fleet.record.add("ages", site=self.site.name, start=start, ages=ages)

    def verify(self, answer: Any, may_be_bare: bool = False) -> None:
        path = self.fleet.folder / f"proof-{os.urandom(6).hex()}.json"
        path.write_text(json.dumps(answer))
        command = [self.fleet.next or self.fleet.program, "verify", path, "--roster", self.fleet.file]
        while self.fleet.is_withdrawing.value:
            time.sleep(0.1)
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if done.returncode and not self.site.lie and not (may_be_bare and BARE_REPEAT in done.stderr):
            return self.fleet.record.complain("proof", f"{path}: {done.stderr}")
        self.fleet.record.add("verified")
        path.unlink()

    def market(self) -> None:
        time.sleep(self.rng.uniform(0, 0.1 if self.site.mute_until.value > now() else 1.2))
        if self.fleet.mood.value >= Mood.AT_REST or self.keeps_to_main_slots():
            return
        rng, event = self.rng, self.begin(client="http", choice=None)
        claims = self.claims = [claim for claim in self.claims if claim["period"] >= period() - 1]
        draw, query = rng.random(), f"?timeout_ms={event['ms']}"
        if draw < 0.2 or self.site.role == "observer":
            event["period"] = max(0, period() + rng.randrange(-2, OPEN_PERIODS))
            reply = self.http.request("GET", f"/v1/free{query}&pool=line&period={event['period']}")
            return self.finish("free", event, reply)
        is_repeat = draw <= 0.55 and bool(claims)
        if not is_repeat:
            when, amount = period() + rng.randrange(OPEN_PERIODS), rng.randint(1, RATING)
            claims.append({"pool": "line", "period": when, "id": os.urandom(6).hex(), "amount": amount})
        body = dict(claims[-1] if draw > 0.55 else rng.choice(claims))
        if draw < 0.3:
            kind, body["keep"] = "give-back", body.pop("amount") // 2 * rng.randrange(2)
        else:
            kind, body["receipt"] = "reserve", rng.random() < 0.3
        was_upgraded, might_sell = self.site.is_upgraded.value, self.site.may_sell.value
        reply = self.http.request("POST", f"/v1/{kind}{query}", json.dumps(body).encode())
        if self.plan.from_release and self.site.role == "light" and reply[0] == 409:
            # It is granted nothing new until the fleet is at wire version 9.
            may_sell = might_sell and self.site.may_sell.value
            event["patient"] &= may_sell or "old_wire_version" not in reply[1]
        self.finish(kind, event | body, reply)
        if reply[0] == 200 and reply[1].get("receipt"):
            may_be_old = self.plan.from_release and not (was_upgraded and self.site.is_upgraded.value)
            self.verify(reply[1], may_be_bare=may_be_old and is_repeat)


def serve(fleet: Fleet, site: Site) -> None:
    os.environ.update(site.environment)
    with site.host.entered():
        Load(fleet, site).run()
