"""A client accepts no round below one that it has seen."""

import json
import os
import subprocess
import threading
from pathlib import Path

import cbor2
import pytest
from harness import PATIENCE, Cluster, reply, scripted

import stillframe
from stillframe import OutcomeUnknown, Unavailable

OLD, NEW = "a" * 32, "b" * 32
SECOND_ROSTER = 1 << 36


def view(round_: int) -> bytes:
    return b'{"round": %d, "id": "ab", "slots": []}\n' % round_


def naming(cluster: str, round_: int, body: bytes | None = None) -> bytes:
    return reply(200, body or view(round_), f"Stillframe-Floor: {cluster}.{round_}")


def test_a_lower_round_is_refused_unless_the_cluster_is_another() -> None:
    ack = b'{"slot": 0, "seq": 1, "superseded": false}'
    replies = naming(OLD, 9), naming(OLD, 8), naming(NEW, 1), naming(OLD, 8, ack)
    with scripted(*replies) as (url, _), stillframe.Client(url) as node:
        node.scan()
        with pytest.raises(Unavailable, match="has shown round 9"):
            node.scan()
        assert node.scan().round == 1
        with pytest.raises(OutcomeUnknown, match="has shown round 9"):
            node.update("lost")


def test_a_watch_shows_no_lower_round_and_raises_the_floor() -> None:
    high, low = (cbor2.dumps(json.loads(view(round_))) for round_ in (9, 8))
    replies = naming(OLD, 0, high), naming(OLD, 9, low), naming(OLD, 8)
    with scripted(*replies) as (url, _), stillframe.Client(url) as node:
        assert next(node.watch()).round == 9
        with pytest.raises(Unavailable, match="ended the watch"):
            next(node.watch())
        with pytest.raises(Unavailable, match="has shown round 9"):
            node.scan()


def test_a_later_program_knows_the_roster_and_a_huge_round_binds_no_other_node() -> None:
    replies = naming(OLD, (1 << 64) - 1), *[naming(OLD, SECOND_ROSTER)] * 2
    with scripted(*replies) as (liar, _), scripted(naming(OLD, 1)) as (other, _):
        with stillframe.Client(liar) as node:
            node.scan()
        with stillframe.Client(liar) as node, pytest.raises(Unavailable, match="delete /"):
            node.scan()
        with stillframe.Client(liar, save_floors=False) as node:
            assert node.scan().round == SECOND_ROSTER
        with stillframe.Client(other) as node:
            assert node.scan().round == 1


def test_a_node_below_the_floor_that_a_command_saved_takes_no_update(
    cluster: Cluster, node: stillframe.Client, state: Path
) -> None:
    url = cluster.urls[0]
    subprocess.run([cluster.program, "update", f"--node={url}", "kept"], check=True)
    [file] = state.glob("stillframe/floors/*/*")
    file.rename(file.with_suffix(f".{SECOND_ROSTER}"))
    with stillframe.Client(url, timeout=2) as ahead:
        for call in ahead.scan, lambda: ahead.update("lost"), lambda: next(ahead.watch()):
            with pytest.raises(Unavailable, match=f"delete {file.parent}") as refusal:
                call()
            assert refusal.value.code == "behind"
    assert node.scan().slots[0].value == b"kept"


def test_a_later_program_knows_the_round_of_its_own_path() -> None:
    with scripted(naming(OLD, 7), naming(OLD, 9), *[naming(OLD, 8)] * 2) as (url, _):
        with stillframe.Client(f"{url}/a") as node:
            node.scan()
            node.scan()
        with stillframe.Client(f"{url}/A") as node:
            assert node.scan().round == 8
        with stillframe.Client(f"{url}/a/") as node, pytest.raises(Unavailable, match="round 9"):
            node.scan()


def test_a_slot_goes_back_only_in_another_cluster_or_through_a_restart() -> None:
    def showing(cluster: str, round_: int, seq: int, restarted: int | None = None) -> bytes:
        slots = [{"slot": 0, "seq": seq, "value": ""}]
        body = {"round": round_, "id": "ab", "slots": slots, "restarted": restarted}
        return naming(cluster, round_, json.dumps(body).encode())

    ack = naming(OLD, 1, b'{"slot": 0, "seq": 9, "superseded": false}')
    lower = showing(OLD, 2, 8), showing(NEW, 1, 7), showing(NEW, 2, 6)
    replies = ack, *lower, showing(NEW, SECOND_ROSTER, 6, restarted=1)
    with scripted(*replies) as (url, _), stillframe.Client(url) as node:
        node.update("lost")
        for floor, seq in (9, 7), (7, 6):
            with pytest.raises(Unavailable, match=f"has shown seq {floor}"):
                node.scan()
            assert node.scan().slots[0].seq == seq


def test_an_update_that_scans_other_slots_guards_its_own() -> None:
    ack = {"slot": 0, "seq": 9, "superseded": False}
    saved = {"round": 1, "id": "ab", "slots": [], "update": ack}
    lost = {"round": 2, "id": "ab", "slots": [{"slot": 0, "seq": 8, "value": ""}]}
    replies = naming(OLD, 1, json.dumps(saved).encode()), naming(OLD, 2, json.dumps(lost).encode())
    with scripted(*replies) as (url, _), stillframe.Client(url) as node:
        node.update_then_scan("lost", slots="1")
        with pytest.raises(Unavailable, match="has shown seq 9"):
            node.scan()


def test_a_later_program_knows_the_seqs_until_the_floors_are_deleted(state: Path) -> None:
    ack = naming(OLD, 1, b'{"slot": 2, "seq": 9, "superseded": false}')
    lost = naming(
        OLD, 2, b'{"round": 2, "id": "ab", "slots": [{"slot": 2, "seq": 8, "value": ""}]}'
    )
    with scripted(ack, lost, lost, lost) as (url, _):
        with stillframe.Client(url) as node:
            node.update("lost")
        with stillframe.Client(url) as node, pytest.raises(Unavailable, match="has shown seq 9"):
            node.scan()
        [floor] = state.glob("stillframe/floors/*/*")
        floor.unlink()
        for _ in range(2):
            with stillframe.Client(url) as node:
                node.scan()


def test_the_commands_share_the_seqs(cluster: Cluster, state: Path) -> None:
    url = cluster.urls[0]
    subprocess.run(
        [cluster.program, "update", f"--node={url}", "--scan", "--json", "a"], check=True
    )
    [file] = state.glob("stillframe/floors/*@seqs")
    written = file.read_bytes()
    file.unlink()
    with stillframe.Client(url) as node:
        node.scan()
    assert file.read_bytes() == written[:24]
    file.write_bytes(written[:16] + (999).to_bytes(8))
    refused = subprocess.run(
        [cluster.program, "scan", f"--node={url}", "--json"], capture_output=True
    )
    assert (refused.stdout, b"has shown seq 999" in refused.stderr) == (b"", True)


def test_calls_go_on_while_the_disk_hangs_and_closing_saves_their_floors(
    state: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    thaw, outcomes = threading.Event(), []
    monkeypatch.setattr(os, "fsync", lambda _: outcomes.append(thaw.wait(PATIENCE)))
    replies = [naming(OLD, SECOND_ROSTER + it) for it in range(3)]
    with scripted(*replies) as (url, _), stillframe.Client(url) as node:
        assert [node.scan().round - SECOND_ROSTER for _ in replies] == [0, 1, 2]
        assert not outcomes
        thaw.set()
    assert [it.name for it in state.glob("stillframe/floors/*/*")] == [f"{OLD}.{SECOND_ROSTER + 2}"]


@pytest.mark.xfail(raises=Unavailable, strict=True, reason="docs/limits.md lists it")
def test_a_node_that_once_gave_a_false_round_can_be_used_again() -> None:
    with scripted(naming(OLD, (1 << 64) - 1), naming(OLD, 7)) as (url, _):
        for _ in range(2):
            with stillframe.Client(url) as node:
                node.scan()
