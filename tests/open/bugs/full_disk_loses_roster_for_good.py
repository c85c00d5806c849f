"""A node keeps its roster.toml current.

Steps: a light site's disk is full while the fleet moves from one voter to another. The disk is then freed,
and the site serves for 15 s more. The retired voter is stopped, and the light site is restarted.
Got: it knows only the retired voter.
Control: the disk is not filled.
"""

import shutil
import time

from harness.fleet import (
    add_voters,
    kill,
    need_running,
    on_loopback,
    sign,
    start,
    submit,
)
from harness.steps import CONTROL, Verdict, must, reach, run, within


def case() -> Verdict:
    founder, light = on_loopback(1, light=1)
    shutil.copytree(light.dir, "made")
    must("mount", "-t", "tmpfs", "-o", "size=256k,mode=700", "none", light.dir)
    must("cp", "-a", "made/.", light.dir)
    start([founder, light])
    light.save(b"first")
    filler = light.dir / "filler"
    run("dd", "if=/dev/zero", f"of={filler}", "bs=4k", f"count={0 if CONTROL else 100}")
    [successor] = add_voters(2, at=founder)
    reach(lambda: light.scan() or not light.runs(), "the light site follows")
    sign("retire", 0)
    submit(successor)
    reach(successor.serves, "the new voter serves alone")
    reach(lambda: light.scan() or not light.runs(), "the light site follows")
    time.sleep(3)
    filler.unlink()
    if not light.runs():
        light.start()
    for _ in range(15):
        reach(light.serves, "the light site serves")
        time.sleep(1)
    kill([founder, light])
    light.start()
    serves = within(20, light.serves)
    need_running([light, successor])
    return not serves, f"the light site served within 20 s of its restart: {serves}"
