#!/usr/bin/env python3
"""A backup of a running site gives no salvage, though its log is whole, so a restart loses every slot.

Four sites write. `data/` of site 0 is backed up in the order of its names, as rsync does, and an update
comes between `log` and `receipt`. Every site then loses `data/`, and site 0 is started on the backup.
Expected ("Salvage every site that still has data, or a backup of it"): a view with the slots of the backup.
Got: the log is set aside as damaged, the salvage fails, and only `roster restart --empty` is left.
Cause: `recover_beside` gives no record of a log that ends before its receipt, or is damaged anywhere.
That is right for votes, but a salvage is verified by its signatures and could use the whole groups.
CONTROL=1 leaves out the update during the backup.
"""

import json
import shutil
import time

from lib import *

NODES = range(4)


def case(fleet):
    fleet.create(4)
    fleet.up(*NODES)
    for node in [*NODES] * 3:
        fleet.write(node, b"sold 1 MW")
    time.sleep(1)
    backup = fleet.root / "backup"
    backup.mkdir()
    for file in sorted(fleet.data(0).iterdir()):
        shutil.copy(file, backup)
        if file.name == "log" and not CONTROL:
            fleet.write(0, b"sold 1 MW")
            time.sleep(0.5)
    fleet.kill()
    fleet.lose_data(*NODES)
    shutil.copytree(backup, fleet.data(0))
    fleet.start(0)
    need(fleet.listens(0), "the node did not start on its backup")
    files = fleet.salvage(0)
    held = values(json.loads(files[0].read_text())) if files else None
    return held != [b"sold 1 MW"] * 4, f"the backup's salvage holds {held}"


main(case)
