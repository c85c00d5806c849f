"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: four voters promote a public follower, which runs throughout and can write only to its `data/`. One of the four
loses its power and its disk just after `submit` has checked it, and is started again on an empty one.
Control: the follower can write to its whole folder.
"""

import shutil

from harness.fleet import FOLDER, Site, init, sign, start
from harness.network import Space
from harness.promotions import lose_disk_in_submit, stayed_down
from harness.steps import CONTROL, Verdict, within

READ_ONLY = (
    'mount --bind "$0/data" "$0/data" && mount --rbind "$0" "$0" && '
    'mount -o remount,bind,ro "$0" && exec "$@"'
)


def case() -> Verdict:
    init("--nodes", 4, "--followers", 1)
    sites = *stayers, victim, new = [Site(it, Space()) for it in range(5)]
    (new.dir / "data").mkdir(exist_ok=True)
    if not CONTROL:
        new.host.enter = ["unshare", "--mount", "sh", "-c", READ_ONLY, str(new.dir)]
    start(sites)
    new.save(b"before")
    sign("promote", 4, "--key", new.dir / "public.key")
    lose_disk_in_submit(victim, stayers[0], 1)
    if within(70, stayers[0].serves):
        return False, "the fleet served"
    shutil.copy(stayers[0].dir / "roster.toml", FOLDER)
    new.give_roster()
    if within(10, stayers[0].serves):
        return False, "the fleet served once the follower had the file"
    return stayed_down(sites)
