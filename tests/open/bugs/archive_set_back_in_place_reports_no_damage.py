"""An archive that has lost views which it had shown says that it is damaged.

Steps: a running archive's folder is backed up. It records a value in the same segment, and is killed. The backup is
then written over its files.
Got: the gap's cause is `stopped`, as if it had not run. See journal/bugs/lost-end-passes-for-torn-write.md.
Control: the folder is emptied first.
"""

import shutil

from harness.archives import Recorder, tells_of_damage
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    archive = Recorder()
    archive.record(b"begins a segment")
    archive.record(b"first")
    with archive.paused():
        shutil.copytree("archive", "backup")
    archive.record(b"second")
    archive.kill()
    if CONTROL:
        shutil.rmtree("archive")
    shutil.copytree("backup", "archive", dirs_exist_ok=True)
    status = archive.record(b"third")
    return not tells_of_damage(status), f"the gaps are {status['gaps']}"
