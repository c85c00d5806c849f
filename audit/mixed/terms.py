"""Scripted cases of the terms that a roster sets: what guests may write, and which periods are on sale."""

import base64
import time
from collections.abc import Callable
from typing import Any

from .cases import ask, expect, serve
from .changes import Changes
from .clients import Http
from .guards import call
from .record import now
from .sites import Site, must

# A site may save up this many entries, and its take and a change of the roster give it one more each.
BURST = 5
# What each update of a light site in a pool counts as, with the default limit on its value.
ENTRY_BYTES = 256 + 86 + 2048


def change(faults: Changes, command: str) -> None:
    faults.sign(*command.split())
    faults.insist("submit")
    serve(faults)


def status_of_update(site: Site, value: bytes) -> int:
    with site.host.entered():
        return Http().call("update", 5000, None, value)[0]


def budgets(faults: Changes) -> None:
    """Each site keeps to its own gap, all keep to the total, and a lower limit spares saved values."""
    serve(faults)
    voter, follower, light = faults.live()[3:6]

    def shown(site: Site) -> bytes:
        return base64.b64decode(ask(voter)["slots"][site.slot]["value"])

    def keeps_to(gap: float) -> None:
        start = now()
        acks = [ask(light, "update", b"%d" % step) for step in range(BURST + 6)]
        expect(light, "rate", all(acks) and now() - start > 5 * gap, f"{now() - start} s at a gap of {gap}")

    change(faults, f"limit {light.slot} --gap-ms=1500")
    keeps_to(1.5)
    change(faults, f"limit {light.slot} --gap-ms=3600000")
    statuses = [status_of_update(light, b"%d" % step) for step in range(BURST + 1)]
    saved = statuses.count(200)
    expect(light, "rate", 0 < saved <= BURST and set(statuses[saved:]) == {429}, statuses)
    change(faults, f"limit {light.slot} --gap-ms=200 --total-bytes-per-second={ENTRY_BYTES}")
    expect(light, "refused", shown(light) == b"%d" % (saved - 1), shown(light))
    keeps_to(1)

    # A total that is raised again holds at once.
    change(faults, "limit --total-bytes-per-second=10")
    for _ in range(BURST):
        status_of_update(light, b"slip")
    change(faults, "limit --total-bytes-per-second=1000000")
    expect(light, "stall", ask(light, "update", b"quick"), "the total was raised")
    for site, size in (light, 256), (follower, 65536):
        assert ask(site, "update", b"x" * size)
        change(faults, f"limit {site.slot} --value-bytes=8")
        expect(site, "refusals", status_of_update(site, b"y" * 9) == 413, "a value over the new limit")
        site.wipe()
        serve(faults)
        expect(site, "stall", reserve(site, "line", 1, 5) == "granted", "a claim beside a long value")
        expect(site, "lost", shown(site) == b"x" * size, shown(site))
        expect(site, "stall", ask(site, "update", b"z" * 8), "a value within the new limit")


def reserve(site: Site, pool: str, period: int, amount: int) -> Any:
    """The reason of the refusal, or "granted"."""
    claim = {"pool": pool, "period": period, "amount": amount, "id": str(amount), "receipt": False}
    status, answer = call(site, "POST /v1/reserve", claim)
    return answer.get("reason", "granted") if status == 200 else answer


def horizons(faults: Changes) -> None:
    """No period past the horizon is granted, and a doubt is on just those that were open."""
    serve(faults)
    seller, voter, light = faults.live()[2:5]

    def gets(site: Site, period: int, amount: int, outcome: str, pool: str = "north") -> None:
        got = reserve(site, pool, period, amount)
        expect(site, "horizon", got == outcome, f"{amount} for {pool} {period}: {got}, and not {outcome}")

    change(faults, "pool north --limit=1000 --rating=600 --open-until=50")
    for site in voter, light:
        gets(site, 51, 1, "not_open")
    # A thief gives the site's sale back, and its key is replaced.
    gets(light, 50, 600, "granted")
    assert call(light, "POST /v1/give-back", {"pool": "north", "period": 50, "id": "600"})[0] == 200
    light.kill()
    must(light.program, "keygen", "--dir", new := faults.fleet.folder / "new")
    light.folder = new
    faults.sign("rekey", light.slot, "--key", new / "public.key")
    faults.insist("submit")
    light.give(faults.fleet.file)
    change(faults, "pool north --open-until=60")
    gets(voter, 50, 401, "limit")
    gets(voter, 50, 400, "granted")
    gets(light, 49, 1, "in_doubt")
    gets(light, 51, 600, "granted")
    gets(voter, 51, 400, "granted")
    gets(seller, 51, 1, "limit")
    done = faults.roster("pool", "north", "--open-until=59")
    expect(voter, "horizon", done.returncode, "it was lowered")

    # A higher limit holds only from the first period that was not open, and a range's at once.
    change(faults, "pool north --limit=2000 --open-until=70")
    gets(seller, 51, 2, "limit")
    change(faults, "pool north --limit=100 --from=62 --until=63")
    for period, outcome in (61, "granted"), (62, "limit"), (63, "limit"), (64, "granted"):
        gets(seller, period, 101, outcome)

    change(faults, "pool days --limit=1000 --rating=600 --calendar=24h --ahead=72h")
    today = int(time.time() // 86400)
    for site in voter, light:
        for period, outcome in (today - 1, "over"), (today + 2, "granted"), (today + 6, "not_open"):
            gets(site, period, 1, outcome, pool="days")


def early_words(faults: Changes) -> None:
    """With no horizon, a --free-from that may have been on sale is refused, and frees nothing."""
    serve(faults)
    seller, voter, light = faults.live()[2:5]
    assert reserve(seller, "line", 1000, 400) == reserve(light, "line", 1100, 400) == "granted"
    assert call(light, "POST /v1/give-back", {"pool": "line", "period": 1100, "id": "400"})[0] == 200
    light.is_gone.value = True
    light.kill()
    change(faults, f"retire {light.slot}")
    for period, is_taken in (5, False), (1100, False), (1199, False), (1300, True):
        faults.sign("settle", "--free-from", period)
        done = voter.run(voter.program, "roster", "submit")
        expect(voter, "early-word", is_taken != bool(done.returncode), (period, done))
        if done.returncode:
            faults.insist("withdraw")
        free = [call(voter, f"GET /v1/free?pool=line&period={it}")[1]["free"] for it in (1100, 1300)]
        expect(voter, "early-word", free == [600, 1000 if is_taken else 600], (period, free))


TERMS: dict[str, Callable[[Changes], None]] = {
    it.__name__.replace("_", "-"): it for it in (budgets, horizons, early_words)
}
