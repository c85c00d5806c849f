"""A guest never takes a mark back, even if its disk takes writes and syncs none.

Steps: such a light site shows a mark, and reboots.
Got: it took its disk for a good one, asked no quorum, and showed the slot unmarked.
See journal/bugs/guest-takes-mark-back.md.
Control: the disk refuses the writes too.
"""

from harness.fleet import PROGRAM, Site, on_loopback, start
from harness.marks import boot_with_no_disk, convict, shows_mark
from harness.steps import CONTROL, Verdict, reach, spawn


def boot(site: Site) -> None:
    if CONTROL:
        return boot_with_no_disk(site)
    script = 'mount -t tmpfs none /dev/shm && mount -t tmpfs none /var/tmp && exec "$@"'
    fail_syncs = "strace", "-Dfqq", "-o/dev/null", "--inject=fsync,fdatasync:error=EIO"
    command = "unshare", "--mount", "sh", "-c", script, "-", *fail_syncs, PROGRAM
    site.process = spawn(site.dir.name, *command, "node", "--dir", site.dir)


def case() -> Verdict:
    *voters, light, guest = on_loopback(4, light=2)
    start(voters)
    convict(light, voters)
    boot(guest)
    reach(lambda: shows_mark(guest), "the guest shows the mark")
    guest.kill()
    boot(guest)
    is_marked = shows_mark(guest)
    return not is_marked, f"its first scan shows the mark: {is_marked}"
