"""The clients of an archive, against a real one."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest
from harness import PATIENCE, Cluster, archive_of, wait_for

import stillframe


def verify(market: Cluster, saved: bytes) -> dict[str, str]:
    (market.folder / "saved.json").write_bytes(saved)
    command = [market.program, "verify", "saved.json", "--roster=roster.toml", "--json"]
    return dict(json.loads(subprocess.check_output(command, cwd=market.folder)))


def test_it_reads_views_series_and_the_ledger(
    market: Cluster, sites: list[stillframe.Client], tmp_path: Path
) -> None:
    with (
        archive_of(market, tmp_path / "archive") as (url, process),
        stillframe.Archive(url, timeout=PATIENCE) as archive,
    ):
        _, first = sites[0].update_then_scan('{"kw": 1.5}')
        grant = sites[1].reserve("line", 2**60, 400, id="a")
        wait_for("the grant", lambda: archive.ledger("line", 2**60).kept == 400)
        past = archive.scan(round=first.round + 1, proof=True, slots=[0])
        assert past.view.slot(0).value == b'{"kw": 1.5}'
        assert verify(market, past.view.to_json())["verified"]
        east = past.seen_at.astimezone(timezone(timedelta(hours=2)))
        assert archive.scan(at=east, proof=True, slots=[0]).view == past.view
        with pytest.raises(stillframe.Refused, match="zone"):
            archive.scan(at=datetime(2027, 1, 1))
        receipt = verify(market, grant.to_json())
        sale = archive.sale(int(receipt["round"]), receipt["weight"])
        assert sale.view or (sale.before and sale.after)

        with process.killed(0):
            sites[1].give_back("line", 2**60, "a", keep=250)
            sites[0].update('{"kw": 4}')
            unseen = datetime.now(UTC)
        wait_for("the archive", lambda: is_recording(archive))
        gap = archive.scan(at=unseen).gap
        assert gap
        assert gap.until
        assert gap.start < unseen < gap.until
        assert gap in archive.status().gaps

        values = list(archive.values(0, start=past.seen_at))
        assert isinstance(values[0], stillframe.PastValue)
        assert values[0].value == b'{"kw": 1.5}'
        after = values[values.index(gap) + 1]
        assert isinstance(after, stillframe.PastValue)
        assert after.value == b'{"kw": 4}'
        totals = archive.totals("/kw", start=past.seen_at, by="region")
        assert {it.total for it in totals if not isinstance(it, stillframe.Gap)} == {1.5, 4}
        row, *gaps = archive.ledger_rows("line", 2**60 - 1, 3)
        assert isinstance(row, stillframe.LedgerRow)
        assert gaps == list(archive.status().gaps)
        assert (row.period, row.slot, row.given_back, row.kept) == (2**60, 1, 150, 250)
        with pytest.raises(stillframe.Refused, match='"a/b c%"'):
            archive.ledger("a/b c%", 0)
        # A series may be left unread.
        next(archive.values(0))


def test_an_export_that_is_aborted_cannot_pass_for_a_whole_one() -> None:
    row = b'{"seen_at":"2027-01-08T14:03:07Z","round":1,"slot":0,"seq":0,"value":null}\n'

    def answer() -> None:
        with listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            connection.sendall(b"%x\r\n%b\r\n" % (len(row) * 3, row * 3))

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor() as server,
        stillframe.Archive(f"http://127.0.0.1:{listener.getsockname()[1]}") as archive,
    ):
        server.submit(answer)
        with pytest.raises(stillframe.Unavailable):
            list(archive.values(0))


def is_recording(archive: stillframe.Archive) -> bool:
    try:
        return archive.status().recording
    except stillframe.Unavailable:
        return False
