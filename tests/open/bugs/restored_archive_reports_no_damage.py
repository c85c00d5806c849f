"""An archive that has lost views which it had shown says that it is damaged.

Steps: an archive's folder is backed up. It records a value, and its folder is then restored: first into an empty place,
and then over its files.
Got: the gap's cause is `stopped`, as if it had not run. See journal/bugs/lost-end-passes-for-torn-write.md.
Control: only its segments are restored.
"""

import shutil

from harness.archives import Recorder, tells_of_damage
from harness.steps import CONTROL, Verdict, need


def case() -> Verdict:
    archive, part = Recorder(), "segments" if CONTROL else ""
    archive.record(b"first")
    archive.kill()
    shutil.copytree("archive", "backup")
    need(not tells_of_damage(archive.record(b"second")), "a restart is no damage")
    statuses = []
    for emptied in part, "segments":
        archive.kill()
        shutil.rmtree(f"archive/{emptied}")
        shutil.copytree(f"backup/{part}", f"archive/{part}", dirs_exist_ok=True)
        statuses.append(archive.record(b"later"))
    told = [(it["gaps"], it["damaged"]) for it in statuses]
    return not all(map(tells_of_damage, statuses)), f"the gaps and damage are {told}"
