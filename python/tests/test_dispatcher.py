"""The dispatcher example's rules, one schedule at a time, on real nodes."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from typing import Any

import msgspec
import pytest
from dispatcher import LINE_KW, SITE_KW, Claim, Dispatcher, NaiveDispatcher
from harness import Cluster

import stillframe

PERIOD = 7
Sites = list[stillframe.Client]


@pytest.fixture
def sites(cluster: Cluster) -> Iterator[Sites]:
    with ExitStack() as stack:
        yield [stack.enter_context(cluster.client(node)) for node in cluster.nodes]


def intercept(
    node: stillframe.Client, method: str, wrap: Callable[[Callable[..., Any]], Any]
) -> None:
    """Hands the next call of `method` to `wrap`, which may make it now, later or never."""

    def once(*args: Any, **kwargs: Any) -> Any:
        delattr(node, method)
        return wrap(lambda **changes: getattr(node, method)(*args, **kwargs | changes))

    setattr(node, method, once)


def after_next_scan(node: stillframe.Client, act: Callable[[], object]) -> None:
    intercept(node, "scan", lambda scan: (scan(), act())[0])


def delay(node: stillframe.Client, method: str) -> list[Callable[..., Any]]:
    """The next call gets no answer. The list then holds its request, for the test to deliver."""
    held = []

    def hold(request: Callable[..., Any]) -> None:
        held.append(request)
        raise stillframe.OutcomeUnknown("no_answer", "the request is stuck on the way")

    intercept(node, method, hold)
    return held


@pytest.mark.parametrize(("kind", "sales"), [(Dispatcher, 1), (NaiveDispatcher, 2)])
def test_two_sites_see_the_same_room(sites: Sites, kind: type[Dispatcher], sales: int) -> None:
    first, second = kind(sites[0]), kind(sites[1])
    answers = []
    after_next_scan(sites[0], lambda: answers.append(second.reserve(PERIOD, SITE_KW)))
    answers.append(first.reserve(PERIOD, SITE_KW))
    assert 2 * SITE_KW > LINE_KW
    assert answers.count(True) == sales


def test_the_loser_of_a_race_frees_its_claim(sites: Sites) -> None:
    first, second, third = map(Dispatcher, sites[:3])
    after_next_scan(sites[0], lambda: second.reserve(PERIOD, 600))
    assert not first.reserve(PERIOD, 600)
    assert third.reserve(PERIOD, 400)
    assert not third.reserve(PERIOD, 1)


def test_an_unknown_claim_is_no_sale_and_is_freed(sites: Sites) -> None:
    first, second = map(Dispatcher, sites[:2])
    held = delay(sites[0], "update_then_scan")
    with pytest.raises(stillframe.OutcomeUnknown):
        first.reserve(PERIOD, 600)
    held[0]()
    assert not second.reserve(PERIOD, 600)
    assert not first.reserve(PERIOD, SITE_KW + 1)
    assert second.reserve(PERIOD, 600)


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(("changes", "oversold"), [({}, False), ({"fence": None}, True)])
def test_a_late_request_undoes_a_sale_only_without_its_fence(
    sites: Sites, restart: bool, changes: dict[str, None], oversold: bool
) -> None:
    first = Dispatcher(sites[0])
    held = delay(sites[0], "update_then_scan")
    with pytest.raises(stillframe.OutcomeUnknown):
        first.reserve(PERIOD, 50)
    assert (Dispatcher(sites[0]) if restart else first).reserve(PERIOD, 600)
    with suppress(stillframe.Refused):
        held[0](**changes)
    assert Dispatcher(sites[1]).reserve(PERIOD, 600) == oversold


def test_a_superseded_claim_is_no_sale(sites: Sites) -> None:
    def superseded(request: Callable[..., Any]) -> tuple[stillframe.Ack, stillframe.View]:
        request()
        ack, view = sites[0].update_then_scan(b'{"period": 0, "kw": 0}')
        return stillframe.Ack(ack.slot, ack.seq, superseded=True), view

    intercept(sites[0], "update_then_scan", superseded)
    assert not Dispatcher(sites[0]).reserve(PERIOD, 100)


def test_a_restarted_dispatcher_keeps_its_sales(sites: Sites) -> None:
    assert Dispatcher(sites[0]).reserve(PERIOD, 500)
    assert Dispatcher(sites[0]).reserve(PERIOD, 100)
    assert not Dispatcher(sites[1]).reserve(PERIOD, 401)
    assert Dispatcher(sites[1]).reserve(PERIOD, 400)


def test_a_slow_clock_cannot_resell_a_period(sites: Sites) -> None:
    ahead, behind = map(Dispatcher, sites[:2])
    assert ahead.reserve(PERIOD, 600)
    assert ahead.reserve(PERIOD + 1, 1)
    assert not behind.reserve(PERIOD, 401)
    assert not ahead.reserve(PERIOD, 1)


def test_a_liar_takes_one_sites_share_and_no_more(sites: Sites) -> None:
    honest = Dispatcher(sites[0])
    lies = [b'{"period": %d, "kw": %d}' % (PERIOD + 2, kw) for kw in (-900, 10**30)]
    lies += [b"\xff", b'{"\xff": 1}', b'{"x":' + b"[" * 60_000, b""]
    for period, lie in enumerate(lies, PERIOD):
        sites[3].update(lie)
        assert not honest.reserve(period, LINE_KW - SITE_KW + 1)
        assert honest.reserve(period, LINE_KW - SITE_KW)


def test_a_retired_site_counts_only_in_its_last_period(sites: Sites) -> None:
    sites[2].update("nonsense")
    sites[3].update(msgspec.json.encode(Claim(PERIOD, SITE_KW)))
    view = msgspec.structs.replace(sites[0].scan(), retired=(2, 3))
    honest = Dispatcher(sites[0])
    assert honest.fits(Claim(PERIOD, LINE_KW - SITE_KW), view)
    assert not honest.fits(Claim(PERIOD, SITE_KW), view)
    assert honest.fits(Claim(PERIOD - 1, SITE_KW), view)
