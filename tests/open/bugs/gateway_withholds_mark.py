"""A guest never takes a mark back, even if it can write to no disk.

Steps: such an observer shows a mark, and reboots. Its gateway has meanwhile turned liar.
Got: the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: the gateway stays correct.
"""

from pathlib import Path

from harness.fleet import PROGRAM, Site, on_loopback, start
from harness.steps import CONTROL, Verdict, must, reach, spawn

LIAR = Path(PROGRAM).with_name("stillframe-liar")
LIGHT = 4
# The voter that the first observer asks first.
GATEWAY = 1


def boot_with_no_disk(site: Site) -> None:
    script = (
        "mount -t tmpfs none /dev/shm && mount -t tmpfs -o ro none /var/tmp && "
        'mount -o bind,ro "$1" "$1" && exec "$0" node --dir "$1"'
    )
    command = "unshare", "--mount", "sh", "-c", script, PROGRAM, site.dir
    site.process = spawn(site.dir.name, *command)


def turn_forgetful(site: Site) -> None:
    site.kill()
    for seed in range(100):
        liar = LIAR, "--dir", site.dir, "--lie=forget", "--at-once", f"--seed={seed}"
        if int(must(*liar, "--print-liars")) == site.number:
            site.process = spawn("liar", *liar)
            return


def shows_mark(site: Site) -> bool:
    return bool(site.view()["slots"][LIGHT].get("equivocated"))


def case() -> Verdict:
    *voters, light, observer = on_loopback(4, light=1, observers=1)
    start(voters)
    light.process = spawn("light", LIAR, "--dir", light.dir, "--guest-lie=equivocate")

    def is_convicted() -> bool:
        light.call("PUT", "/v1/slot?timeout_ms=500", b"value")
        return all(map(shows_mark, voters))

    reach(is_convicted, "every voter shows the mark")
    light.kill()
    boot_with_no_disk(observer)
    reach(lambda: shows_mark(observer), "the observer shows the mark")
    observer.kill()
    if not CONTROL:
        turn_forgetful(voters[GATEWAY])
        reach(voters[GATEWAY].is_ready, "the liar is ready")
    boot_with_no_disk(observer)
    is_marked = shows_mark(observer)
    return not is_marked, f"its first scan shows the mark: {is_marked}"
