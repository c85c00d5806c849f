"""The clients against real nodes."""

import asyncio
import os
import random
import re
import subprocess
import sys
import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import aclosing, closing
from pathlib import Path

import pytest
import trustme
from harness import PATIENCE, Cluster, wait_for, wait_until_ready

import stillframe
from stillframe import OutcomeUnknown, Refused, Slot, Unavailable


def test_values_come_back_at_another_node(cluster: Cluster, node: stillframe.Client) -> None:
    with cluster.client(1) as other:
        assert other.status().slot == 1
        assert other.scan().slots == tuple(Slot(slot, 0, None) for slot in cluster.nodes)
        for value in [b"", os.urandom(stillframe.VALUE_BYTES_MAX), "5 kWh ✓".encode()]:
            ack = node.update(value)
            seen = other.scan().slots[0]
            assert (ack.slot, ack.superseded, seen.value) == (0, False, value)
            assert seen.seq >= ack.seq

        ack, view = other.update_then_scan("5 kWh ✓")
        assert view.slots[1].seq >= ack.seq
        assert view.slots[0].value == view.slots[1].value


def test_asyncio_updates_at_once_leave_the_newest(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with stillframe.AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
            acks = await asyncio.gather(*(node.update(str(number)) for number in range(200)))
            saved = [(ack.seq, number) for number, ack in enumerate(acks) if not ack.superseded]
            assert (await node.scan()).slots[0].value == str(max(saved)[1]).encode()
            async with aclosing(node.watch()) as views:
                assert (await anext(views)).slots[0].seq >= max(saved)[0]

    asyncio.run(scenario())


def test_threads_share_a_client(node: stillframe.Client) -> None:
    with ThreadPoolExecutor(8) as pool:
        for ack, view in pool.map(node.update_then_scan, map(str, range(40))):
            assert view.slots[0].seq >= ack.seq > 0


def test_a_fence_refuses_an_older_request(node: stillframe.Client) -> None:
    fence = node.update_then_scan("first")[1].round
    with pytest.raises(Refused, match="ahead"):
        node.update("shuts nothing out", fence=2**63 - 1)
    node.update("new", fence=fence)
    with pytest.raises(Refused) as refusal:
        node.update_then_scan("old", fence=fence - 1)
    assert refusal.value.code == "fenced"
    assert node.scan().slots[0].value == b"new"


def test_stamps_order_updates_that_overlap(node: stillframe.Client) -> None:
    writer = node.update("first", stamp=(0, 0)).seq
    steps = random.sample(range(1, 201), 200)
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda step: node.update(str(step), stamp=(writer, step)), steps))
    ack, view = node.update_then_scan("late", stamp=(writer, 7))
    assert (ack.superseded, view.slots[0].value) == (True, b"200")
    with pytest.raises(Refused, match="in use"):
        node.update("another program's opening", stamp=(writer, 0))
    with pytest.raises(Refused, match="taken over"):
        node.update("old writer", stamp=(0, 1000))


def test_a_scan_since_a_view_is_whole(cluster: Cluster, node: stillframe.Client) -> None:
    with cluster.client(1) as other:
        other.update("idle")
    held = node.scan()
    _, view = node.update_then_scan("news", since=held)
    again = node.scan(since=view)
    assert view.slots == again.slots == node.scan().slots
    assert view.slots[0].value == b"news"
    # The idle slot did not travel again.
    assert again.slots[1] is held.slots[1]
    with cluster.killed(0):
        pass
    wait_until_ready(node)
    assert [slot.value for slot in node.scan(since=held).slots] == [b"news", b"idle", None, None]


def test_a_saved_view_verifies(cluster: Cluster, node: stillframe.Client, tmp_path: Path) -> None:
    verify = [cluster.program, "verify", f"--roster={cluster.folder}/roster.toml"]
    for view in [node.update_then_scan("sold", proof=True)[1], node.scan(proof=True)]:
        (tmp_path / "scan.json").write_bytes(view.to_json())
        subprocess.run([*verify, str(tmp_path / "scan.json")], check=True)


def test_without_a_quorum_an_update_is_unknown(cluster: Cluster, node: stillframe.Client) -> None:
    node.update("A node signs no value until it has taken its slot.")
    with cluster.paused(2, 3):
        with pytest.raises(Unavailable):
            node.scan(timeout=0.5)
        with pytest.raises(OutcomeUnknown):
            node.update("late", timeout=2)
    wait_for("the update", lambda: node.scan().slots[0].value == b"late")


def test_a_hung_node_meets_the_deadline(cluster: Cluster, node: stillframe.Client) -> None:
    with cluster.paused(0):
        node_hung = "no answer from .* in 1 s"
        with pytest.raises(Unavailable, match=node_hung):
            node.update_then_scan("never sent, for want of a ticket", timeout=1)
        with pytest.raises(Unavailable, match=node_hung):
            node.scan(timeout=1)
    with cluster.client(1) as other:
        assert other.update_then_scan("a round passes")[1].slots[0].seq == 0


def test_a_client_outlives_its_node(cluster: Cluster, node: stillframe.Client) -> None:
    node.update("before")
    with cluster.killed(0):
        with pytest.raises(Unavailable):
            node.scan()
        with pytest.raises(Unavailable, match="cannot reach") as failure:
            node.update("never sent")
        assert failure.value.code == "unreachable"
    wait_until_ready(node)
    assert node.scan().slots[0].value == b"before"


def test_a_stalled_watcher_skips_ahead(cluster: Cluster, node: stillframe.Client) -> None:
    with closing(node.watch()) as views:
        next(views)
        last = [node.update(str(number)) for number in range(30)][-1]
        seqs = [0]
        while seqs[-1] < last.seq:
            seqs.append(next(views).slots[0].seq)
        assert seqs == sorted(seqs)
        assert len(seqs) < 15

        cluster.kill(0)
        with pytest.raises(Unavailable):
            list(views)


def test_a_watch_connects_again_after_an_error(cluster: Cluster, node: stillframe.Client) -> None:
    async def watch() -> None:
        async with stillframe.AsyncClient(cluster.urls[0]) as other, aclosing(other.watch()) as new:
            await anext(new)
            cluster.kill(0)
            with pytest.raises(Unavailable):
                list(views)
            with pytest.raises(Unavailable):
                _ = [it async for it in new]
            cluster.start(0)
            wait_until_ready(node)
            node.update("after")
            assert next(views).slots[0].value == (await anext(new)).slots[0].value == b"after"

    with closing(node.watch()) as views:
        next(views)
        asyncio.run(watch())


def test_a_watch_goes_on_after_a_read_that_timed_out(cluster: Cluster) -> None:
    async def watch() -> None:
        async with stillframe.AsyncClient(cluster.urls[0]) as node, aclosing(node.watch()) as views:
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0.5):
                    _ = [it async for it in views]
            await node.update("after")
            assert (await anext(views)).slots[0].value == b"after"
        assert await anext(views, None) is None

    asyncio.run(watch())


def test_closing_ends_a_watch_in_another_thread(node: stillframe.Client) -> None:
    watching = threading.Event()

    def watch() -> None:
        for _ in node.watch():
            watching.set()

    with ThreadPoolExecutor(1) as pool:
        watcher = pool.submit(watch)
        assert watching.wait(PATIENCE)
        node.close()
        assert isinstance(watcher.exception(PATIENCE), CancelledError | RuntimeError)
    with pytest.raises(RuntimeError, match="closed"):
        node.scan()


def test_a_program_may_exit_in_the_middle_of_a_watch(cluster: Cluster) -> None:
    script = "import stillframe, sys; views = stillframe.Client(sys.argv[1]).watch(); next(views)"
    command = [sys.executable, "-Xdev", "-c", script, cluster.urls[0]]
    run = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    # That mode also reports each step of over 0.1 s, which any can take on a busy machine.
    complaints = re.sub(r"(?m)^Executing <.*> took [\d.]+ seconds\n", "", run.stderr)
    assert (run.returncode, complaints) == (0, "")


def test_tls_and_a_token(cluster: Cluster) -> None:
    home, token, authority = cluster.home(0), "a-token-of-some-length", trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    files = {
        "tls_certificate": certificate.cert_chain_pems[0].bytes(),
        "tls_key": certificate.private_key_pem.bytes(),
        "token_file": f"\ufeff{token}\r\n".encode(),
    }
    with cluster.killed(0), (home / "node.toml").open("a") as settings:
        for name, content in files.items():
            (home / name).touch(mode=0o600)
            (home / name).write_bytes(content)
            print(f'{name} = "{name}"', file=settings)
    url, ca_file = cluster.urls[0].replace("http", "https"), home / "ca.pem"
    for encoding in ("utf-16", "utf-8-sig"):
        ca_file.write_text(authority.cert_pem.bytes().decode(), encoding, newline="\r\n")
        with stillframe.Client(url, token=token, ca_file=ca_file) as node:
            wait_until_ready(node)
    authority.cert_pem.write_to_path(ca_file)

    with stillframe.Client(url, token_file=home / "token_file", ca_file=ca_file) as node:
        wait_until_ready(node)
        assert node.update_then_scan("secret", timeout=PATIENCE)[1].slots[0].value == b"secret"
    with (
        stillframe.Client(url, token="not-the-token-at-all", ca_file=ca_file) as node,
        pytest.raises(Refused, match="token is missing or wrong"),
    ):
        node.update("x")
    with (
        stillframe.Client(url, token=token) as node,
        pytest.raises(Unavailable, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        node.update("x")
