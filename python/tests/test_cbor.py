"""The decoder of views, on streams that are cut anywhere."""

import random

import cbor2
import pytest
from harness import reply, scripted

import stillframe
from stillframe._cbor import Views

HEARTBEAT = cbor2.dumps(None)
VIEW = cbor2.dumps({"round": 1, "id": "ab", "slots": [{"slot": 0, "seq": 1, "value": b"hi"}]})


@pytest.mark.parametrize("chunk_bytes", [1, 2, 3, 7, 300, 1 << 20])
def test_views_come_whole_wherever_the_chunks_end(chunk_bytes: int) -> None:
    dice = random.Random(chunk_bytes)
    sent = [
        {
            "round": 2**40,
            "slots": [{"value": dice.randbytes(dice.choice([0, 30, 300]))} for _ in range(count)],
            **more,
        }
        for count in (0, 1, 23, 24, 256)
        for more in ({}, {"retired": [1, 2], "id": "✓"})
    ]
    stream, views = HEARTBEAT.join(map(cbor2.dumps, sent)) + HEARTBEAT, Views()
    chunks = [stream[start : start + chunk_bytes] for start in range(0, len(stream), chunk_bytes)]
    assert [view for chunk in chunks for view in views.feed(chunk)] == sent
    assert not views.is_within_view()


def test_a_value_that_is_far_longer_than_those_before_it_is_unchanged() -> None:
    dice, views = random.Random(0), Views()
    for _ in range(200):
        lengths = [dice.choice([10, 1000, 9000, 65536]) for _ in range(4)]
        view = {"slots": [{"value": dice.randbytes(length)} for length in lengths]}
        stream = cbor2.dumps(view)
        cut = dice.randrange(len(stream))
        is_unchanged = views.feed(stream[:cut]) + views.feed(stream[cut:]) == [view]
        assert is_unchanged, lengths


@pytest.mark.parametrize(
    "body",
    [b"", VIEW[:-1], VIEW + VIEW[:1], VIEW * 2, b"\x01", b"\xa1\xfc", cbor2.dumps({"slots": 5})],
)
def test_an_answer_that_is_not_one_view_is_bad(body: bytes) -> None:
    answers = [reply(200, it, "Content-Type: application/cbor") for it in (VIEW, body)]
    with scripted(*answers) as (url, _), stillframe.Client(url) as node:
        assert node.scan().slots[0].value == b"hi"
        with pytest.raises(stillframe.Unavailable, match="not a Stillframe node's"):
            node.scan()
