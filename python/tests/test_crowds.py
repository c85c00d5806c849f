"""One client with more calls than it sends at once, on real nodes."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Iterable
from contextlib import AsyncExitStack, aclosing
from typing import Any, TypeVar

import pytest
from harness import PATIENCE, Cluster

from stillframe import AsyncClient, OutcomeUnknown, Refused, Unavailable
from stillframe._lanes import CALLS_MAX

pytestmark = pytest.mark.anyio

T = TypeVar("T")


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
async def client(cluster: Cluster) -> AsyncIterator[AsyncClient]:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as client:
        yield client


async def begin(calls: Iterable[Coroutine[Any, Any, T]]) -> list[asyncio.Task[T]]:
    tasks = [asyncio.create_task(call) for call in calls]
    await asyncio.sleep(0)
    return tasks


def count_requests(client: AsyncClient) -> list[str]:
    """The path of each request from now on."""
    paths, send = [], client._transport.open

    async def counted(method: str, path: str, *rest: Any) -> Any:
        paths.append(path)
        return await send(method, path, *rest)

    vars(client._transport)["open"] = counted
    return paths


async def test_no_kind_of_call_starves_another(cluster: Cluster, client: AsyncClient) -> None:
    async with AsyncExitStack() as watches:
        for _ in range(CALLS_MAX):
            await anext(await watches.enter_async_context(aclosing(client.watch())))
        with cluster.paused(2, 3):
            updates = await begin(client.update(str(number)) for number in range(2 * CALLS_MAX))
            scans = await begin(client.scan() for _ in range(2 * CALLS_MAX))
            assert (await client.status(timeout=PATIENCE / 4)).slot == 0
        await asyncio.gather(*updates, *scans)


@pytest.mark.parametrize("is_stamped", [False, True])
async def test_a_backlog_of_updates_is_superseded_by_its_newest(
    client: AsyncClient, is_stamped: bool
) -> None:
    writer, paths = (await client.update("", stamp=(0, 0))).seq, count_requests(client)
    steps = range(1, 10 * CALLS_MAX)
    acks = await asyncio.gather(
        *(client.update(str(step), stamp=(writer, step) if is_stamped else None) for step in steps)
    )
    assert paths.count("v1/slot") == CALLS_MAX + 1
    assert all(ack.superseded and ack.seq == acks[-1].seq for ack in acks[CALLS_MAX:-1])
    assert not acks[-1].superseded
    assert (await client.scan()).slots[0].value == str(steps[-1]).encode()


async def test_a_backlog_of_updates_with_scans_shares_views_of_its_kind(
    client: AsyncClient,
) -> None:
    paths, numbers = count_requests(client), range(3 * CALLS_MAX)
    calls = (client.update_then_scan(str(number), proof=number % 2 == 0) for number in numbers)
    for number, (ack, view) in enumerate(await asyncio.gather(*calls)):
        assert view.slots[0].seq >= ack.seq
        assert int(view.slots[0].value or b"") >= number + ack.superseded
        assert (view.proof is not None) == (number % 2 == 0)
    assert paths.count("v1/update-then-scan") == CALLS_MAX + 2


async def test_scans_share_only_a_view_that_was_asked_for_after_them(
    cluster: Cluster, client: AsyncClient
) -> None:
    send, answered, release = client._transport.exchange, asyncio.Semaphore(0), asyncio.Event()

    async def held(*arguments: Any) -> Any:
        answer = await send(*arguments)
        answered.release()
        await release.wait()
        return answer

    # Until it has seen that the view is small, a client has only one scan out.
    await client.scan()
    vars(client._transport)["exchange"], paths = held, count_requests(client)
    early = await begin(client.scan() for _ in range(CALLS_MAX))
    for _ in early:
        await answered.acquire()
    with cluster.client(1) as other:
        other.update("news")
    late = await begin(client.scan() for _ in range(CALLS_MAX))
    release.set()
    assert {view.slots[1].value for view in await asyncio.gather(*early)} == {None}
    assert {view.slots[1].value for view in await asyncio.gather(*late)} == {b"news"}
    assert len(paths) == CALLS_MAX + 1


async def test_the_node_judges_each_waiting_update_that_it_may_refuse(client: AsyncClient) -> None:
    writer = (await client.update("", stamp=(0, 0))).seq
    await client.update("", stamp=(writer, 1))
    crowd = await begin(client.update("crowd") for _ in range(CALLS_MAX))
    *refused, highest, late = await begin(
        [
            client.update("a fence from the future", fence=2**62),
            client.update("an earlier writer", stamp=(0, 1)),
            client.update("highest", stamp=(writer, 9)),
            client.update("late", stamp=(writer, 8)),
        ]
    )
    for call in refused:
        with pytest.raises(Refused):
            await call
    await asyncio.gather(*crowd, highest, late, return_exceptions=True)
    assert (await client.scan()).slots[0].value == b"highest"


async def test_an_update_that_waits_outlives_a_newer_one_that_fails(
    cluster: Cluster, client: AsyncClient
) -> None:
    with cluster.paused(2, 3):
        crowd = await begin(client.update("crowd") for _ in range(CALLS_MAX))
        patient, cancelled = await begin(map(client.update, ["patient", "cancelled"]))
        with pytest.raises(Unavailable, match="not sent"):
            await client.update("hasty", timeout=0.1)
        cancelled.cancel()
        send = client._transport.call

        async def losing(*arguments: Any) -> Any:
            if arguments[-1] == b"lost":
                raise OutcomeUnknown("connection_lost", "the request was lost on its way")
            return await send(*arguments)

        vars(client._transport)["call"] = losing
        [lost] = await begin([client.update("lost")])
    with pytest.raises(OutcomeUnknown):
        await lost
    await asyncio.gather(*crowd)
    assert not (await patient).superseded
    assert (await client.scan()).slots[0].value == b"patient"
