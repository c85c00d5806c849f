"""Scans whose values are handed over ahead, and watches that are sent only changes."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

import cbor2
import pytest
from harness import PATIENCE, Cluster, reply, scripted, wait_until_ready

import stillframe
from stillframe import VALUE_BYTES_MAX, Slot, Unavailable

Item = dict[str, Any]


@pytest.fixture
def values(cluster: Cluster) -> list[bytes | None]:
    """Slots 0 to 2 hold a short value and two large ones."""
    values = [b"short", os.urandom(VALUE_BYTES_MAX), os.urandom(VALUE_BYTES_MAX)]
    for slot, value in enumerate(values):
        with cluster.client(slot) as node:
            node.update(value)
    with cluster.client(0) as node:
        node.scan()
    return [*values, None]


def values_in(view: stillframe.View) -> list[bytes | None]:
    return [slot.value for slot in view.slots]


@pytest.mark.parametrize("values_ahead", [False, True])
def test_a_scan_fetches_no_value_twice_unless_told_to(
    cluster: Cluster, values: list[bytes | None], received: list[int], values_ahead: bool
) -> None:
    with stillframe.Client(cluster.urls[0], timeout=PATIENCE, values_ahead=values_ahead) as node:
        assert values_in(node.scan()) == values
        received.clear()
        for value in b"a" * 99, b"b" * 99, b"a" * 99, b"":
            values[0] = value
            node.update(value)
            view = node.scan(proof=True)
            assert (values_in(view), bool(view.proof)) == (values, True)
        assert (sum(received) < VALUE_BYTES_MAX) == values_ahead
        with cluster.killed(0):
            pass
        wait_until_ready(node)
        assert values_in(node.scan(since=view)) == values


@pytest.mark.usefixtures("values")
def test_scans_that_overlap_give_each_seq_its_own_value(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with stillframe.AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
            saved, seen = {}, set()

            async def work() -> None:
                for _ in range(10):
                    if not (ack := await node.update(value := os.urandom(999))).superseded:
                        saved[ack.seq] = value
                    slot = (await node.scan()).slots[0]
                    assert slot.seq >= ack.seq
                    seen.add((slot.seq, slot.value))

            await asyncio.gather(*(work() for _ in range(10)))
            # A value may be saved again at a higher seq.
            assert all(saved[max(at for at in saved if at <= seq)] == value for seq, value in seen)

    asyncio.run(scenario())


@pytest.mark.usefixtures("values")
def test_values_that_came_ahead_make_no_scan_without_a_quorum(
    cluster: Cluster, node: stillframe.Client, received: list[int]
) -> None:
    received.clear()
    with cluster.paused(2, 3), pytest.raises(Unavailable):
        node.scan(timeout=3)
    assert sum(received) > 2 * VALUE_BYTES_MAX


def test_a_watch_is_sent_only_changes_and_yields_whole_views(
    node: stillframe.Client, values: list[bytes | None], received: list[int]
) -> None:
    with closing(node.watch()) as views:
        assert values_in(next(views)) == values
        received.clear()
        for skipped in 1, 5:
            for _ in range(skipped):
                node.update(value := os.urandom(99))
            while (view := next(views)).slots[0].value != value:
                pass
            assert values_in(view) == [value, *values[1:]]
        assert sum(received) < VALUE_BYTES_MAX


def named(value: bytes, seq: int) -> Item:
    return {"numbers": [0], "seqs": [seq], "digests": [value.ljust(32)]}


def handed(value: bytes, seq: int = 2) -> Item:
    return named(value, seq) | {"values": [value]}


def end(value: bytes, seq: int = 2, round_: int = 9, equivocated: bool = False) -> Item:
    view = {"round": round_, "id": "ab", "held": "cd", "slots": []}
    return view | named(value, seq) | {"equivocated": [0] * equivocated}


@contextmanager
def answered(*answers: list[Item], then: bytes = b"") -> Iterator[stillframe.Client]:
    replies, floor = [], 0
    for items in answers:
        # A node's head repeats the client's floor.
        head = f"Content-Type: application/cbor-seq\r\nStillframe-Floor: {'a' * 32}.{floor}"
        replies.append(reply(200, b"".join(map(cbor2.dumps, items)), head))
        floor = items[-1].get("round", floor)
    with scripted(*replies, then) as (url, _), stillframe.Client(url) as node:
        yield node


def test_an_end_gets_the_value_that_it_names_and_later_ones_are_kept() -> None:
    first = [
        handed(b"named"),
        handed(b"rival"),
        handed(b"next", 3),
        end(b"named", equivocated=True),
    ]
    with answered(first, [end(b"named")], [end(b"next", 3)]) as node:
        assert node.scan().slots == (Slot(0, 2, b"named", equivocated=True),)
        assert node.scan().slots == (Slot(0, 2, b"named"),)
        assert node.scan().slots == (Slot(0, 3, b"next"),)


def test_a_value_that_was_not_kept_is_fetched_by_a_plain_scan() -> None:
    plain = b'{"round": 9, "id": "ab", "slots": [{"slot": 0, "seq": 2, "value": "cGxhaW4="}]}'
    first = [handed(b"named"), handed(b"rival"), end(b"named")]
    with answered(first, [end(b"rival")], then=reply(200, plain)) as node:
        assert [values_in(node.scan()) for _ in range(2)] == [[b"named"], [b"plain"]]


@pytest.mark.parametrize(
    ("items", "cause"),
    [
        ([handed(b"new")], "no end"),
        ([handed(b"new"), {"status": 504, "error": "no_quorum", "message": "too few"}], "too few"),
        ([*[handed(b"new")] * 9, end(b"new", round_=11)], "too many values"),
        ([end(b"old", round_=10)], "has shown round 11"),
        ([end(b"old", round_=11) | {"held": "cd\r\nX: y"}], "held"),
        ([end(b"old", round_=11) | {"seqs": []}], "differ in length"),
        ([handed(b"new") | {"values": [b"a", b"b"]}], "differ in length"),
    ],
)
def test_a_scan_with_no_good_end_fails(items: list[Item], cause: str) -> None:
    with answered([handed(b"old"), end(b"old", round_=11)], items) as node:
        node.scan()
        with pytest.raises(Unavailable, match=cause):
            node.scan()
