"""A slot whose newest value a restart after a disaster has lost."""

import os
import subprocess
from contextlib import closing
from pathlib import Path

from harness import Cluster, wait_for


def test_a_lost_slot_has_a_value_only_for_a_scan_that_asks(tmp_path: Path) -> None:
    with Cluster(tmp_path / "fleet", 4).serving() as cluster:
        # Node 0 is then in every quorum, so it keeps only a shard of the long value.
        cluster.kill(3)
        # Where syncs are slow, a long value is coded only if most values are long.
        for other in (0, 2):
            with cluster.client(other) as node:
                node.update(os.urandom(10_000))
        with cluster.client(1) as node:
            # Those two are written whole after 16 rounds, so they are not lost.
            for _ in range(20):
                node.update("filler")
            node.update("earlier")
            node.update(os.urandom(10_000))
        cluster.kill_all()
        cluster.start(0)
        salvage = [cluster.program, "roster", "salvage", f"--node={cluster.urls[0]}"]
        wait_for("a salvage", lambda: subprocess.call(salvage, cwd=cluster.folder) == 0)
        saved = subprocess.check_output(salvage, cwd=cluster.folder)
        cluster.start(1, 2, 3)
        cluster.restart(saved)

        with cluster.client(2) as node:
            asked = node.scan(earlier_values=True)
            assert (asked.lost, asked.slot(1).value) == ((1,), b"earlier")
            proven = node.scan(proof=True)
            with closing(node.watch()) as views:
                for view in [node.scan(since=asked), node.scan(), next(views), proven]:
                    assert (view.lost, view.slot(1).value) == ((1,), None)
        (tmp_path / "scan").write_bytes(proven.to_json())
        verify = [cluster.program, "verify", "scan", "--roster", "fleet/roster.toml"]
        assert "Disregard slot 1" in subprocess.check_output(verify, cwd=tmp_path, text=True)
