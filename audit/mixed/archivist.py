"""Questions to the archive beside one site: views by round and by time, and at the end its ledger."""

import contextlib
import http.client
import json
import time
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any

from .clients import fields_of
from .record import BEGAN_BY_THE_WALL, NO_ANSWER, OPEN_PERIODS, now, period
from .sites import BID_POOLS, Site

if TYPE_CHECKING:
    from .load import Load


def get(path: str) -> tuple[int, dict[str, str], str]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 7399, timeout=8)) as connection:
        try:
            connection.request("GET", path)
            answer = connection.getresponse()
            headers = {name.lower(): value for name, value in answer.getheaders()}
            return answer.status, headers, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return NO_ANSWER, {}, repr(error)


def moment(text: str) -> float:
    """One of the archive's times, on the record's clock."""
    return round(datetime.fromisoformat(text).timestamp() - BEGAN_BY_THE_WALL, 6)


def text_of(at: float) -> str:
    wall = datetime.fromtimestamp(BEGAN_BY_THE_WALL + at, UTC)
    return wall.isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Archivist:
    def __init__(self, load: "Load") -> None:
        self.load, self.rng = load, load.rng
        self.shown: list[tuple[int, str]] = []

    def question(self) -> tuple[str, Any]:
        """Half are about a view that the archive has shown, which it must still have."""
        draw = self.rng.random()
        if not self.shown or draw < 0.5:
            return "at", text_of(now() - self.rng.random() * self.rng.choice([0.1, 2, now()]))
        number, seen_at = self.rng.choice(self.shown[-self.rng.choice([3, len(self.shown)]) :])
        return ("at", seen_at) if draw < 0.7 else ("round", number + self.rng.choice([0, 0, 1, 5]))

    def act(self) -> None:
        (key, asked), has_proof = self.question(), self.rng.random() < 0.05
        event = self.load.begin(client="http", patient=False, role="archive")
        event[f"asked_{key}"] = moment(asked) if key == "at" else asked
        slots = f"&slots={self.load.slots(event)}" * bool(self.load.slots(event))
        status, headers, text = get(f"/v1/scan?{key}={asked}{slots}" + "&proof=true" * has_proof)
        event |= {"status": status, "end": now()}
        self.load.narrow(event)
        if status != 200:
            self.load.fleet.record.add("not-kept", **event, error=text[:330])
            return time.sleep(0.2)
        view, seen_at = json.loads(text), headers["stillframe-seen-at"]
        event |= {"seen_at": moment(seen_at), "is_in_gap": "stillframe-gap" in headers}
        self.load.fleet.record.add("kept", **event | fields_of(view, event))
        self.shown.append((view["round"], seen_at))
        if has_proof and view["round"]:
            self.load.verify(view)


def read_ledgers(site: Site) -> bool:
    """Records each pool's ledger, and says whether the archive was up to date for all."""
    is_current = True
    for pool in ["line", *BID_POOLS * bool(site.fleet.plan.bidders)]:
        start, path = now(), f"/v1/pools/{pool}/ledger?from=0&count={period() + OPEN_PERIODS}"
        with site.host.entered():
            answers = [get(path), get(f"{path}&format=jsonl")]
        assert all(it[0] in (200, 504) for it in answers), f"{site.name}: {answers}"
        if any(it[0] == 504 for it in answers):
            return False
        whole, lines = json.loads(answers[0][2]), map(json.loads, answers[1][2].splitlines())
        rows = [it for it in lines if "gap" not in it]
        gaps = [(moment(it["from"]), moment(it["until"]) if it["until"] else now()) for it in whole["gaps"]]
        gaps.append((0, moment(whole["kept_from"])))
        sums = {key: whole[key] for key in ("claimed", "given_back", "kept", "undecided")}
        open_gaps = [moment(it["from"]) for it in whole["gaps"] if not it["until"]]
        spans = {"start": start, "gaps": gaps, "open_gaps": open_gaps}
        site.fleet.record.add("ledger", site=site.name, pool=pool, rows=rows, sums=sums, **spans)
        is_current &= not open_gaps
    return is_current
