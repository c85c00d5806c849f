"""Puts a voter back on a backup from before its last take, and reads its log."""

import shutil
from pathlib import Path

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, must


def warns_on_a_backup(has_booted: bool) -> Verdict:
    site = start(on_loopback(4))[3]
    site.save(b"first")
    site.kill()
    shutil.copytree(site.dir / "data", "backup")
    start([site])[0].save(b"second")
    site.kill()
    if not CONTROL:
        shutil.rmtree(site.dir / "data")
        shutil.copytree("backup", site.dir / "data")
    if has_booted:
        must("mount", "-t", "tmpfs", "none", "/dev/shm")
    start([site])[0].save(b"third")
    log = Path(f"{site.dir.name}.log").read_text()
    has_warned = "another process has written" in log
    return has_warned, f"it warned of another process: {has_warned}"
