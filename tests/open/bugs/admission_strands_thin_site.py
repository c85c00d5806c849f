"""A light site on a thin line follows a change that admits 900 keys.

Steps: four voters, and a light site on 100 kbit/s. The change has 58 KB, which fill the line for 5 s.
Got: the site never serves again.
Control: the change admits one key.
"""

import os
import shutil

from harness.fleet import PROGRAM, need_running, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, must, reach, within


def case() -> Verdict:
    line, count = Line(4), 1 if CONTROL else 900
    *voters, light = sites = on_lines([Line(it) for it in range(4)], light=[line])
    must(PROGRAM, "init", "--nodes=1", "--light", count, "--dir=homes")
    os.mkdir("keys")
    for it in range(1, count + 1):
        shutil.copy(f"homes/node-{it}/public.key", f"keys/{it}.key")
    line.limit(100)
    start(voters)
    start([light])
    for _ in range(10):
        reach(light.serves, "the site serves on its line")
    sign("admit", "--light", "../keys")
    submit(voters[0])
    reach(voters[0].serves, "the voters serve")
    serves = within(35, light.serves)
    need_running(sites)
    return not serves, f"the site served within 35 s of the change: {serves}"
