"""What each failure means for an update, against a scripted server."""

import json
import pickle
from pathlib import Path
from typing import Any

import pytest
from harness import reply, scripted

import stillframe
from stillframe import OutcomeUnknown, Refused, StillframeError, Unavailable

ACK = reply(200, b'{"slot": 0, "seq": 1, "superseded": false}')
PROBLEM = b'{"error": "code", "message": "cause"}'


@pytest.mark.parametrize(
    ("answer", "after_update", "after_scan"),
    [
        (reply(400, PROBLEM), Refused, Refused),
        (reply(408, PROBLEM), Unavailable, Unavailable),
        (reply(409, PROBLEM.replace(b"code", b"stale_ticket")), Unavailable, Unavailable),
        (reply(503, PROBLEM), Unavailable, Unavailable),
        (reply(504, PROBLEM), OutcomeUnknown, Unavailable),
        (reply(503, b"<html>a proxy's page</html>"), OutcomeUnknown, Unavailable),
        (reply(307, b"", "Location: /v1/slot"), OutcomeUnknown, Unavailable),
        (reply(200, b'{"slot": "zero"}'), OutcomeUnknown, Unavailable),
        (ACK[:-5], OutcomeUnknown, Unavailable),
        (b"not HTTP\r\n\r\n", OutcomeUnknown, Unavailable),
    ],
)
def test_only_the_node_can_rule_out_an_effect(
    answer: bytes, after_update: type[StillframeError], after_scan: type[StillframeError]
) -> None:
    with scripted(answer) as (url, _), stillframe.Client(url) as node, pytest.raises(after_update):
        node.update("x")
    with scripted(answer) as (url, _), stillframe.Client(url) as node, pytest.raises(after_scan):
        node.scan()


def test_an_update_that_gets_no_answer_in_time_is_unknown() -> None:
    with (
        scripted(ACK[:-5], ACK) as (url, _),
        stillframe.Client(url) as node,
        pytest.raises(OutcomeUnknown, match="no answer from"),
    ):
        node.update("x", timeout=2)


def test_an_update_is_never_sent_twice() -> None:
    with scripted(ACK, b"", ACK) as (url, bodies), stillframe.Client(url) as node:
        node.update("opens the connection")
        with pytest.raises(OutcomeUnknown):
            node.update("once")
    assert bodies == [b"opens the connection", b"once"]


@pytest.mark.parametrize(("since", "slot"), [(b"another", 0), (b"held", 1)])
def test_changes_that_fit_no_held_view_are_a_bad_answer(since: bytes, slot: int) -> None:
    body = b"""{"round": 2, "id": "new", "since": "%s",
        "update": {"slot": 0, "seq": 2, "superseded": false},
        "slots": [{"slot": %d, "seq": 2, "value": ""}]}""" % (since, slot)
    held = stillframe.View(1, "held", (stillframe.Slot(0, 0, None),))
    with scripted(*[reply(200, body)] * 2) as (url, _), stillframe.Client(url) as node:
        with pytest.raises(Unavailable, match="not a Stillframe node's"):
            node.scan(since=held)
        with pytest.raises(OutcomeUnknown, match="not a Stillframe node's"):
            node.update_then_scan("x", since=held)


def test_a_slot_keeps_its_marks() -> None:
    slots = [
        {"slot": 0, "seq": 0, "value": None},
        {"slot": 1, "seq": 7, "value": None, "equivocated": True, "void": True},
        {"slot": 2, "seq": 7, "value": "aGk=", "equivocated": True},
    ]
    answer = {"round": 9, "id": "ab", "slots": slots}
    body = json.dumps(answer).encode()
    with scripted(reply(200, body)) as (url, _), stillframe.Client(url) as node:
        view = node.scan()
    marks = [(slot.equivocated, slot.void) for slot in view.slots]
    assert marks == [(False, False), (True, True), (True, False)]
    assert json.loads(view.to_json()) == answer


def test_a_slot_that_is_not_listed_has_lost_its_mark() -> None:
    held = stillframe.View(1, "held", (stillframe.Slot(0, 3, None, equivocated=True, void=True),))
    body = b'{"round": 2, "id": "held", "since": "held", "slots": []}'
    with scripted(reply(200, body)) as (url, _), stillframe.Client(url) as node:
        assert node.scan(since=held).slots == (stillframe.Slot(0, 3, None, void=True),)


@pytest.mark.parametrize("evidence", [{}, {"equivocations": ["AQI=", "AwQ="]}])
def test_a_saved_view_keeps_all_of_its_proof(evidence: dict[str, list[str]]) -> None:
    proof = {"roster": 0, "certificate": "aGk=", **evidence}
    answer = {"round": 9, "id": "ab", "slots": [], "proof": proof}
    body = json.dumps(answer).encode()
    with scripted(reply(200, body)) as (url, _), stillframe.Client(url) as node:
        assert json.loads(node.scan(proof=True).to_json()) == answer


def test_bad_arguments_send_nothing() -> None:
    with scripted() as (url, bodies), stillframe.Client(url) as node:
        with pytest.raises(Refused, match="65537"):
            node.update(bytes(stillframe.VALUE_BYTES_MAX + 1))
        with pytest.raises(TypeError):
            node.update(5)  # type: ignore[arg-type]
        for timeout in [0, -1, 601, float("nan")]:
            with pytest.raises(ValueError, match="timeout"):
                node.update("x", timeout=timeout)
    assert bodies == []


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"url": "http://127.0.0.1:7400/v1"}, "looks like"),
        ({"ca_file": "ca.pem"}, "https"),
        ({"token": "one\r\nX-Two: three"}, "one word"),
        ({"token": "a", "token_file": "b"}, "not both"),
    ],
)
def test_bad_settings_name_their_cause(settings: dict[str, Any], cause: str) -> None:
    with pytest.raises(ValueError, match=cause):
        stillframe.Client(**settings)


def test_errors_cross_process_pools() -> None:
    error = pickle.loads(pickle.dumps(OutcomeUnknown("no_quorum", "cause")))
    assert (type(error), error.code, error.message) == (OutcomeUnknown, "no_quorum", "cause")


def test_a_value_that_is_too_large_for_a_proxy_is_refused() -> None:
    with (
        scripted(reply(413, b"<html>")) as (url, _),
        stillframe.Client(url) as node,
        pytest.raises(Refused, match="a proxy"),
    ):
        node.update("long")


def test_a_long_error_is_not_read_to_its_end() -> None:
    # The server hangs up before the end, which a client that read on would report.
    unfinished = reply(500, bytes(16 << 20))[:-1]
    with (
        scripted(unfinished) as (url, _),
        stillframe.Client(url) as node,
        pytest.raises(stillframe.Unavailable, match="HTTP 500"),
    ):
        node.status()


def test_errors_and_urls_are_judged_as_in_rust() -> None:
    cases = json.loads((Path(__file__).parents[2] / "tests/fixtures/clients.json").read_text())
    for status, code, kind in cases["updates"]:
        refusal = reply(status, json.dumps({"error": code, "message": ""}).encode())
        with (
            scripted(refusal) as (url, _),
            stillframe.Client(url) as node,
            pytest.raises(getattr(stillframe, kind)),
        ):
            node.update("refused")
    for url, name in cases["urls"].items():
        if name is None:
            with pytest.raises(ValueError, match="looks like"):
                stillframe.AsyncClient(url)
        else:
            assert f"/{name} " in stillframe.AsyncClient(url)._transport.floors.advice()
