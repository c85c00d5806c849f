"""An archive that has lost views which it had shown says that it is damaged.

Steps: an archive's folder is backed up. It records a value, and its folder is then restored.
Got: the gap's cause is `stopped`, as if it had not run. See journal/bugs/lost-end-passes-for-torn-write.md.
Control: only its segments are restored.
"""

import shutil
from typing import Any

from harness.fleet import PROGRAM, Site, on_loopback, start
from harness.steps import CONTROL, Verdict, reach, spawn


def case() -> Verdict:
    [site], archive = start(on_loopback(1)), Site(1)

    def record(value: bytes) -> Any:
        """Runs the archive until it has shown that value, and returns its last status."""
        place = "--dir=archive", f"--listen=127.0.0.1:{archive.api_port}"
        command = PROGRAM, "archive", f"--node={site.url}", *place
        archive.process = spawn("archive", *command)
        site.save(value)
        saved_by = site.view()["round"]

        def last_round() -> int:
            return int((archive.status().get("last") or {}).get("round", 0))

        reach(lambda: last_round() >= saved_by, "the archive shows the value")
        status = reach(archive.status, "the archive gives its status")
        archive.kill()
        return status

    record(b"first")
    shutil.copytree("archive", "backup")
    record(b"second")
    part = "segments" if CONTROL else ""
    shutil.rmtree(f"archive/{part}")
    shutil.copytree(f"backup/{part}", f"archive/{part}")
    status = record(b"third")
    causes = [it["cause"] for it in status["gaps"]]
    is_told = "damaged" in causes or bool(status["damaged"])
    return not is_told, f"the gaps are {causes}, and the damage {status['damaged']}"
