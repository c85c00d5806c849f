"""A power cut loses no acknowledged update, whatever the disk does around the write in flight.

Steps: a fleet of one saves a value and is killed. The 64 KiB around the log's end are wiped, as in a cheap flash card.
Got: the log is set aside as damaged. See journal/bugs/write-covers-synced-bytes.md.
Control: only the block after the log's end is wiped.
"""

from harness.fleet import on_loopback, start, value
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    [site] = start(on_loopback(1))
    site.save(b"saved")
    site.kill()
    log = site.dir / "data/log"
    end = len(log.read_bytes().rstrip(b"\0"))
    with log.open("r+b") as file:
        file.seek(end + -end % 4096 if CONTROL else max(end - 32_768, 0))
        file.write(bytes(4096 if CONTROL else 65_536))
    site.start()
    reach(site.status, "the node answers")
    if log.with_suffix(".damaged").exists():
        return True, "the only log is damaged"
    shown = value(site.view(), 0)
    return shown != b"saved", f"a scan showed {shown!r}"
